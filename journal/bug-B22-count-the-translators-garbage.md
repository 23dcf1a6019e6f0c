# B22: count the translator's garbage, and refuse tiny limits

**Showed.** An OTLP request with a job of 60 KB and 20,000 points took a node of 128 MiB to 133, in two tries of twenty. Limits under 100 MiB were said not to hold.

**Cause.** Probably garbage: the translator copies a point's labels several times, and the pool waits for a lagging collector only when memory is reserved. The case did not pass its limit again here, before the fix (111 MiB at most) or after it (100).

**Fix.** `Account.Litter` counts that garbage. A node refuses a limit under 64 MiB, at which `TestBounded` peaked at 45.

**Test.** `TestLitterIsCollectedToo`, `TestALimitThatCannotHoldIsRefused`.
