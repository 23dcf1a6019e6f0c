# K45: a hand-over that was cut short blocked other splits (mended in part)

**Found** by a model that read [341](341-split-only-with-most-stores.md) and [280](280-hand-the-topology-over-in-two-phases.md).

**Showed.** Other splits were refused until the nodes restarted, though no node had taken the first.

**Cause.** Each node judged alone, and could not know that.

**Fix.** Such a node now promises, and says that it has a rival promise. That stops a hand-over only if some node is silent. It then no longer takes the earlier splits from a peer.

**Still open.** A node with only `--join` misses a version that was only copied as a file. That text has no signature, and to take it would let a stolen key of a store write the topology. A Helm rollback past a change of the topology still stops the new stores, which no node can prevent. No fix was built for either.

**Cost.** None.

**Test.** `spread.TestOtherSplitsMayFollowAHandOverThatNoNodeHasTaken`. `TestKnownANodeWithoutAFileGetsAVersionThatWasCopied` is expected to fail.
