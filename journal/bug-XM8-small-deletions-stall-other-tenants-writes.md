# XM8: small deletions stall other tenants' writes (open)

**Found by** a model that tested the system at its limits.

**How it shows.** Beside a million live series, a tenant deletes 200 of its own, one in each request and 100 at a time. Another tenant wrote nothing for 11 and 21 s, and got 503.

**Cause.** Each entry's `eraseSeries` calls `awaitFlush` inside `Apply`, and nothing paces deletions.

**Proposed fix, not tried for lack of time.** Admit one deletion a shard at a time, and join those that wait. Erasing beside a flush would end the wait altogether.

**Test, expected to fail.** `shard.TestKnownADeletionIsAppliedWhileACheckpointIsWritten` shows the wait, on the fake clock. A fix that only paces deletions must replace it.
