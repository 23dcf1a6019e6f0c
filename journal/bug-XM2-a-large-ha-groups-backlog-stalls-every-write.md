# XM2: a large HA group's backlog stalls every write (open)

**Found by** a model that tested the system at its limits.

**How it shows.** 200 agents share one `prometheus` label, and half send an hour's backlog. Under 1,100 of 11,900 requests were stored in a minute, against all in 13 s as separate groups. Another tenant's writes took 1.7 to 4.3 s at the median.

**Cause.** For each late sender, `Ledger.Add` has `derive` walk all lanes up to the present, inside every shard's `Apply`. A profile showed that.

**Proposed fix, not tried for lack of time.** Derive once for each group and entry, and stop where the turns agree again.

**Test, expected to fail.** `pairs.TestKnownALatePulseCostsNoMoreBehindALongerHistory` counts allocations.
