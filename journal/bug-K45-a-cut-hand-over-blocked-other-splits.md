# K45: a hand-over that was cut short blocked other splits (mended in part)

**Found** by a model that read [341](341-split-only-with-most-stores.md) and [280](280-hand-the-topology-over-in-two-phases.md).

**Showed.** Other splits were refused until the nodes restarted, though no node had taken the first.

**Cause.** Each node judged alone, and could not know that.

**Fix.** Such a node now promises, and says that it has a rival promise. That stops a hand-over only if some node is silent. It then no longer takes the earlier splits from a peer.

**A Helm rollback** past a change of the topology stopped the new stores. The chart now has a `pre-rollback` Job, which fails if the cluster's topology is newer than its own.
It passes if no query node answers, since a rollback must be able to undo an upgrade that broke them. `release.TestTheChartsContainersMakeACluster` runs its container in all three cases. It has not run under Helm on a real cluster.

**Still open.** A node with only `--join` misses a version that was only copied as a file.

**What failed.** We had each node give its peers the text of its file, and had them take it. The node then got the version, but `TestOnlyTheAuthorityCanChangeTheTopology` failed.
With credentials no other way can work: only the operator has the authority's key, so no node has a signed text, and we promise to refuse an unsigned one.
Without credentials it works, but then a file that is copied to one machine changes the whole cluster, splits included, with none of a hand-over's checks. The manual says that it does not (`TestAFileDoesNotSpreadAndASecondOfOneVersionIsNamed`).

**Cost.** A rollback runs one more Job.

**Test.** `spread.TestOtherSplitsMayFollowAHandOverThatNoNodeHasTaken`. `TestKnownANodeWithoutAFileGetsAVersionThatWasCopied` is expected to fail.

**Looked at again.** A node could take an unsigned text that most stores vouch for, which one stolen key cannot forge. That still gives up the rule that only the authority changes the topology, so it was not built.
