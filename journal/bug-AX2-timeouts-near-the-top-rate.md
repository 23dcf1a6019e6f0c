# AX2: near 10,000 queries a second, requests timed out (open)

**Showed.** In [one run](175-runs/machines-week-9600.txt) 26,992 requests timed out, 2,111 got 429, and the rules' p99 was 19 s.

**Cause.** Not known. Cached panels, which seldom reach a store, failed about as often as any others, so it is likely in a query node or its network. Admission sees neither, but for the cores that encode replies.

**Tried.** A fragment that followed a group took its request's other fragments past the queue. That is mended (`admit.TestAReadThatFollowsAGroupBringsNoOthersPastTheQueue`), but cannot explain the cached panels. The run was not repeated.

A timeout is now a 429 if many goroutines were waiting for a core (`query.TestATimeoutOnANodeThatIsShortOfCoresIsAnOverload`). In the test below 91 to 100 of 100 requests time out. With a refusal at once by that sign, 23 or 24 still did, since the sign ends long before the rest fit. With each query in the lane for replies, 93 to 100 did: a lane refuses nothing in its first second. Neither was kept. The node needs a price for its own work before that begins.

**Test.** `query.TestKnownAQueryNodeThatIsShortOfCoresRefusesInTime` shows one way to the same symptom: work on a query node's own cores waits in no queue.
