# HZ1: Over 1,024 targets of one job and instance stopped a pair's failover

- **Found by** a model that tested HA pairs. 0.2.0 did not have it.
- **Showed.** 1,040 probes shared a `job` and an `instance`, and the standby alone saw one more for 20 s. It got 503 for that request from then on. 120 s after the elected sender was killed, another job's newest sample was 123 s old. Pods that come and go on one node did the same.
- **Cause.** A family had at most 1,024 targets. A standby's sample beyond those had no proof, and no target to be set aside in, so it was put off until the seal. That answer was meant for a full book.
- **Fix.** From cluster version 3, only memory bounds a family. A series that agrees with no `up` in full, as one that comes before its own, is compared with the newest 1,024, and with older ones only if none of those fits. The same run then left that sample 8 s old.
- **Not chosen.** A deadline for the 503. The queue would still stop for each such sample, and then the sample would be dropped without proof, or stored without a turn.
- **Cost.** The walks that [PS1](bug-PS1-many-sites-stalled-a-shard.md) left now grow with the family. With 5,000 targets in one, on busy cores, a round of scrapes took 40 to 80 ms of rulings, the first 0.8 s, and a sweep's order 1 to 2 ms. If they are 5,000 sites, told apart by an external label, and each one's series come before its `up`, the first round took 39 s, or 8 ms for each new site. The deciding shard applies nothing else meanwhile.
- **Test.** `ingest.TestAStandbyTakesOverAmongManyTargetsOfOneInstance`, which got the 503 without the fix.
- **Second fix.** The index also lists a family's targets by each label, and a claim is compared only with those that have its rarest label that tells sites apart. In a test of the book alone, 5,000 new sites took 0.13 to 0.16 s, and 18 to 24 s before.
  No ruling changes: `TestAnIndexChangesNoRuling` passed 400 seeds. `ha.TestANewSiteTakesNoLongerAmongMany` fails without it. A new site's request of a single series still walks all ups. The lists' memory was not measured.
