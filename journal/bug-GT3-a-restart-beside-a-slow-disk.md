# GT3: a restart beside a very slow disk deposed the leader

**Showed.** In simulation, as a result of GU1. One follower was rejoining, and the other's syncs were slow. At 0.9 s a sync, writes stalled for 15 s instead of 4.5. At 2 s, none succeeded in 40 s, over 12 terms.

**Cause.** The leader took the slow follower for absent. After a slow sync a store says that it hears nobody, though it answers, and it can be silent for three syncs.

**Fix.** The rule of [GU1](bug-GU1-a-leader-that-slept-through-a-move.md) measures no silence now. A leader waits for the slow follower as long as it does otherwise (TX5).

**Test.** `replica.TestARestartBesideAVerySlowDiskKeepsTheLeader`.
