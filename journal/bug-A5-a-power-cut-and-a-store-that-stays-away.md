# A5: all stores lose power, and one does not return

**Showed.** The shard takes no writes, and reads of sealed history get 503 too, until the third store is back or `fanout recover` is run.

**Cause.** A restarted replica waits to hear every other voter. It answers nothing until the shard commits again, since it cannot tell whether its disk lacks a backfill.

**Open.** For writes no fix is possible: see [H22](bug-H22-a-disk-cannot-prove-that-it-is-the-latest.md). Sealed reads could be mended, and **that was not tried**, for lack of time.
A backfill is on all three disks, and at most one is bad. So the better log of the two restarted replicas has every acknowledged backfill, and could answer behind the seal that it has committed.

**Test.** `replica.TestKnownTwoFaultsCloseTogetherStopWrites`, which is expected to fail. It checks the writes, and not the reads.
