# LY2: a query node keeps what it cannot compute again

**Showed.** The check of the promises found P63 broken: the files `histories` and `alerts` cannot be made again from the stores.

**Cause.** The fixes for H3, H19 and R17 added them. They matter just when the stores have lost that knowledge, or are out of reach.

**Mended in part.** A node that starts takes over what the others remember of the shards ([H19](bug-H19-remember-what-two-old-disks-lack.md)), and the Kubernetes manifest gives it a lasting volume in place of an `emptyDir`.

**Open** for `alerts`, and for `histories` when no other query node is in reach. No fix is possible that keeps those three. They stay, since the old bugs were worse: a node without the files behaves as every node did before.

**Test.** `feed.TestKnownANodeLosesNothingWithItsFolder`, expected to fail; `e2e.TestKubernetesKeepsEveryNodesFolder`.
