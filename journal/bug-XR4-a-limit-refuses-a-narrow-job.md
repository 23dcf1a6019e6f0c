# XR4: a limit refuses a job while most of the cluster is empty

- **Found by** a model that checked a record of requests. One that tested windows found XW5, which has the same cause.
- **Showed.** A job's 200 targets went from 1 metric to 60, and half of the series got 400 at every scrape, with six of nine shards empty. In XW5 a job's 150 namespaces shared two triples, and it was refused at a third of its limit. The test of XR3 showed a third case: a job that has just got the whole ring is refused the new series that fall on its first shards.
- **Cause.** Each shard counts by itself, which is fair only if series are spread evenly. Those that could not move met the limit of a few shards.
- **Fix.** From cluster version 5, a leader compares its shard with the others before such a refusal is final: see [1221](1221-stretch-a-limit-by-what-windows-have-added.md), which has the costs.
- **Tests.** `TestALimitRefusesANarrowJobOnlyWhatTheHashWould`, and the end of `TestALimitInANarrowWindowWaitsForShardZero`.
