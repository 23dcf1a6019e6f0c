# UL5: a series can count twice after a shard has gone back unnoticed (open)

**Found by** the developers, by reasoning ([930](930-promise-absence-only-after-telling.md)). Nobody has shown it.

**How it would show.** All disks of a shard go back to before a window, and a query node has been away since then too. Or the only replica in reach of shard 0 lacks the shard's note.

**Why it is open.** No fix was tried, for lack of time. To note each new window like an ending would cover the first case, but every widening would then wait for a leader of every shard, and so would the new series that need it.
The second looks like any restart beside one replica, which reads must survive.

**Test.** None yet.
