# HU1: beside a silent query node, a new one took the first store's word

**Showed.** In a test of the feed: one of a shard's stores served a fork, and answered first. A new query node went by it, and refused the two sound stores for good.

**Cause.** A new node waits 1.6 s for a second store, and since [H19](bug-H19-remember-what-two-old-disks-lack.md) as long for a silent query node. It held all reports back meanwhile, so that the first wait was over when it took the first.

**Fix.** A store whose report is held back is awaited until that is taken.

**Test.** `feed.TestANewNodeThatWaitsForAnotherStillHearsTwoStoresFirst`.
