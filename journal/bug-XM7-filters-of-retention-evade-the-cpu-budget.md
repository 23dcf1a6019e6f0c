# XM7: filters of retention evade the CPU budget (open)

**Found by** a model that tested the system at its limits.

**How it shows.** With 32 filters of regular expressions that match nothing, a read of 100,000 series took 6.6 to 8.9 s of CPU, against 0.05. Its price stayed 0.02 s, so `--max-query-cpu 1s` admitted it.

**Cause.** `retention.Classifier` tests each series at every read, and the price leaves that out.

**Proposed fix, not tried for lack of time.** Keep the classes by segment, and price the rest.

**Test, expected to fail.** `scan.TestKnownFiltersOfRetentionAreInAReadsPrice`.
