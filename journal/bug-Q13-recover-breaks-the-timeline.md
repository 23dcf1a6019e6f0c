# Q13: after a recovery, query nodes start afresh whatever the stamps say

**Showed.** Wall clocks were set back, and later `fanout recover` was run. 70 s on, the cache had a lost sample and lacked a new one.
**Cause.** A recovery was announced by a stamp, which lay before those that the node had heard. It asked only for later changes.
**Fix.** A recovery drops the shard's earlier eras, so nothing that was heard is continued ([Q5](bug-Q5-name-a-log-by-its-eras.md)). The stamp is gone.
**Test.** `shard.TestARecoveryBreaksWithAllThatWasHeard`, `feed.TestANodeForgetsWhatTheLogNoLongerHas`.
