# LY2: a query node keeps what it cannot compute again

**Showed.** The check of the promises found P63 broken: the files `histories` and `alerts` cannot be made again from the stores.

**Cause.** The fixes for H3, H19 and R17 added them. They matter just when the stores have lost that knowledge, or are out of reach.

**Open.** No fix is possible that keeps those three. They stay, since the old bugs were worse: a node without the files behaves as every node did before.

**Test.** `feed.TestKnownANodeLosesNothingWithItsFolder`, expected to fail.
