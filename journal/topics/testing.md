# Tests, audits and layout

## In force

- [782](../782-give-each-fault-cores-of-its-own.md) Give each fault cores of its own, and keep `make test` quick
- [171](../171-run-each-test-as-a-process.md) Run each test as a process, and give it cores by what it uses
- [178](../178-check-the-promises-from-a-record.md) Check each promise from a record, and keep the verdicts out of the manual
- [412](../412-plan-without-stolen-cores.md) The tests plan without stolen cores
- [640](../640-time-rules-without-the-race-detector.md) Time the rules' catching up without the race detector
- [052](../052-lay-packages-out-by-role.md) Lay the packages out by role, and return what a cached value rests on
- [750](../750-split-ingest.md) Give decoding, OTLP, administration and the way to leaders a package each
- [1280](../1280-a-second-reading-of-changed-tests.md) A second reading of the tests that the fixes changed

## Replaced, wholly or in the main

- [261](../261-give-hogged-connections-its-cores.md) Give the fault `hogged-connections` the cores of its peak
- [337](../337-fill-the-idle-cores-of-a-test-run.md) Fill the idle cores of a test run

## Measurements, audits and attempts

- [991](../991-audit-cold-nodes-and-narrow-reads-on-machines.md) Audit cold nodes and narrow reads on separate machines
- [1050](../1050-audit-every-mechanism-at-once.md) Audit every mechanism at once
- [895](../895-audit-windows-on-machines.md) Audit windows and skipping on separate machines
- [896](../896-a-second-reading-of-the-growth-work.md) A second reading of the record, the changed tests and the promises
- [790](../790-audit-the-new-mechanisms-on-machines.md) Audit the new mechanisms on separate machines
- [800](../800-trying-to-break-the-fixes.md) Trying to break the fixes of rules, deletions and costs
- [805](../805-a-second-reading-of-changed-tests.md) A second reading of the promises and tests that changed since 0.3.0
- [733](../733-check-the-verdicts-on-open-bugs.md) Check each "impossible" and each "no bug"
- [345](../345-audit-the-release-after-its-last-fix.md) Audit release 0.2.0 after its last fix
- [332](../332-cut-the-power.md) Cut the power under load, in a split and in an upgrade
- [320](../320-audit-censuses-splits-and-naps.md) Audit censuses, splits and naps from outside
- [323](../323-try-to-cross-between-tenants.md) Try to cross between tenants, and check a tenant before it inherits
- [250](../250-audit-the-faster-paths.md) Audit the faster paths against Prometheus, and read every changed test
- [179](../179-audit-with-a-second-judge.md) Audit release 0.2.0 with a second judge
- [128](../128-sweep-with-fresh-seeds.md) Sweep with fresh seeds: the runs of the fault checker from before the fixes
- [101](../101-put-back-three-weakened-tests.md) Put back three weakened tests, and mend what they had shown
- [410](../410-the-witness-was-a-third-runaway.md) The witness was a third runaway
- [535](../535-where-the-manual-disagreed-with-itself.md) Where the manual disagreed with itself
- [550](../550-read-the-eased-tests-again.md) Read the eased tests again, and undo ten fixes
- [555](../555-promises-that-had-been-narrowed.md) Promises that had been narrowed
- [590](../590-second-reading-of-changed-tests.md) A second reading of the changed tests
- [630](../630-two-scripts-that-broke.md) Two reproductions that broke, and whose bugs are still gone
- [660](../660-second-reading.md) A second reading of the tests that changed after `f34ac67e`

## What the bugs taught

- [When the test was wrong](../essay-wrong-tests.md)
