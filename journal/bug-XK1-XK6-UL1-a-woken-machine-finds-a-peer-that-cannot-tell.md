# XK1, XK6, UL1: a replaced machine found a peer that had not met its successor

**Found by** a model that tested replication on real processes, at 8d057ec8. UL1 had been reasoned by the developers.

**How it showed.** The old machine and one peer elected a leader, while the successor and the other peer had their own. Both pairs acknowledged writes, and a strong read lacked 10 of 20 samples.

**Cause.** Only a peer that has met both machines tells the old one. In XK1 the peer was a learner, which the successor did not poll, and got its vote back all the same. In XK6 it had rebooted. In UL1's second case the old machine was frozen in its first poll, and took the successor for a predecessor.
The simulation showed the same for a peer with an empty disk, and for two peers that reboot at once.

**Fix and cost.** See [1230](1230-stores-compare-whom-they-have-met.md).

**Tests.** All ten runs of `TestAReplacedMachineFindsNoPeerThatHasNotMetItsSuccessor` lost a write or read stale before. So did 4 of the first 30 seeds of `TestSimulationOfNamesakes`.
