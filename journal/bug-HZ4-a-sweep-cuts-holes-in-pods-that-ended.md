# HZ4: A sweep cuts holes in the backlog of pods that ended during a cut

- **Found by** a model that tested HA pairs with two real Prometheus servers.
- **Showed.** The elected sender was cut off for 120 s, and then delivered everything. 11 of 40 pods that had ended meanwhile were absent for 7 or 8 s in the middle of their series, at an interval of 15 s. 0.2.0 has it too.
- **Cause.** It is a kind of [NF3](bug-NF3-a-sweep-cuts-a-hole-in-a-backlog.md). The standby says that the target has gone and the holder is silent, so `settleDoubts` puts markers at the end of the holder's turn. They hide each series until the backlog's next sample. No sample is lost.
- **Attempt.** With `Paced` on that sweep, the test below and the stories of a pair passed. It was not kept: a paced sweep leaves out series with uneven or under three samples, such as cAdvisor's. By reading, those of a dead holder would then count beside their successors for 5 minutes, which is worse than the hole.
- **Fix.** If the target has outlived the turn, an even series gets its marker just before a sample that was due. The others get theirs as before (`Sweep.gone`). With real senders, 0 of 40 pods then had a hole, and 6 in 0.2.0.
  That run paced every such sweep. `TestATargetEndsThoughItsHolderDiesAsItGoes` refused that, so the condition was added.
- **Cost.** A dead holder's target ends up to 10 s sooner. A sweep has a new field, which only cluster version 3 sets.
- **Left.** NF3's hole of some milliseconds, and the whole hole in an uneven series.
- **Test.** `TestAPodThatEndsDuringACutHasNoHole` and `TestAPodThatEndsAsItsHolderDiesIsSweptWhole` in `internal/ingest`. `TestKnownAnUnevenSeriesOfAPodThatEndsDuringACutHasNoHole` shows what is left.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
