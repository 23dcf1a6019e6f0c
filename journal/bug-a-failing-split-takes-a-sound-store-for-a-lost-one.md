# A failing split took a sound store for a lost one

**Found by** `TestSimulationOfFailingSplits`, in two of its default seeds, once other fixes had changed their stories. Neither was shown on real processes.

**How it showed.** In one story a store could not bear a child, the parent moved away from it and came back, and another store lost its disk. The child then said that two disks were gone.
In the other a store had lost only its log. It set the child's samples aside, although they were of the shard's one history.

**Cause.** A child that is born of a refilled parent counted as a lost disk, even if its own empty log showed that it had never been there. That log was also not saved when the parent left.
And a parent that came to the split again bore the child anew, unless that was already copying from a peer.

**Fix.** The child's own log decides too, and is saved. A child that has later samples is left to compare them with a sound peer's, as any replica without a log does.

**Cost.** None.

**Tests.** `TestAStoreThatHasNeverHadAChildIsNoLostDiskOnceItsParentReturns` and `TestAChildThatHasLostOnlyItsLogIsNotBornAgain`. Both failed before.
