# A5: all stores lose power, and one does not return

**Showed.** The shard takes no writes, and reads of sealed history get 503 too, until the third store is back or `fanout recover` is run.

**Cause.** A restarted replica waits to hear every other voter. It answers nothing until the shard commits again, since it cannot tell whether its disk lacks a backfill.

**Open.** For writes no fix is possible: see [H22](essay-slow-leaders.md#demoting-a-silent-voter).

For sealed reads, the review argued that a backfill is on all three disks, so that the better of two logs has it. That is true, but a sealed answer also depends on retention, and a change of that needs only two stores.
Say that A and B commit a longer retention while C lags, all lose power, A stays away, and B returns with a disk from before the change. B and C see just what they would see had there been no change.
If they answer, they hide samples that were shown, and with a shorter retention they show what was hidden: a wrong 200 from one bad disk, which P45 forbids. So no rule can answer all sealed windows.
[H12](bug-H12-one-bound-of-retention.md) has a like gap, but there P25 demands the answer, and the query node is cut off and not ready.

The doubt covers every window, since the lost change may be to any retention. It would go only if a change of settings waited for all three stores, which P53 forbids. So this stays a 503.

**Test.** `replica.TestKnownTwoFaultsCloseTogetherStopWrites` and `TestKnownSealedReadsOutliveAPowerCut`, which are expected to fail.
