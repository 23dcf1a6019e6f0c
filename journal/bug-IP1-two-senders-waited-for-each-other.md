# IP1: two senders waited for each other, and a brief series that both saw was lost

**Showed.** In 240 stories of groups with slow jobs beside quick ones, the rule that a standby which only stood in for a job waits dropped 483 more series whole, with a 202. The best sender had seen 6 of them.

**Cause.** The better sender waited, because the standby's samples of the job were being stored. A moment later they no longer were, and that rule made the standby wait for the better sender's other jobs.

**Fix.** The rule is undone: a sender that had a job last starts its series at once. Losing nothing comes before counting once.

**Test.** `shard.TestTwoSendersDoNotWaitForEachOther`.

**Cost.** [CY6](bug-CY6-a-shard-that-has-nothing-of-the-job.md)'s second open case is as wide as it was before the rule.
