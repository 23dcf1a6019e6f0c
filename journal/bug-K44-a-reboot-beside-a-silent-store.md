# K44: a clean reboot beside a silent store stopped its shards

**Found** by a model that compared the fault models of 0.1.0 and 0.2.0.

**Showed.** A store stops cleanly 5 s after a peer's death, and starts without its shared memory, as in a new pod. Its shards take no writes until the dead peer is back. 0.1.0 went on.

**Cause.** [148](148-prove-a-disk-current-by-marks.md) replaced the demotion at a clean stop by marks, which a reboot clears.

**Fix.** [Parting marks](425-parting-marks-pass-once.md), under cluster version 3.

**Cost.** One small synced file at such a stop. That store then cannot rejoin without the peer that it last heard.

**Test.** `store.TestAStoreThatStoppedCleanlyRejoinsBesideADeadOne`, and those in `replica/parting_test.go`.
