# H9: two wrong clocks sealed the future

This describes 0.1.0. [Entry 147](147-trust-a-clock-once-a-sender-agrees.md) has since mended the restart of every node on one wrong clock, while the senders' clocks are right.

**Showed.** All stores restarted, two with clocks 10 minutes ahead. 85 of 88 current samples got 400.

**Cause.** `firstOrigin` believed the first two stores that agreed, even against the third and the query nodes.

**Fix.** Polls carry the query node's wall clock and its running copy of the shards' clock. A cold start waits up to 2 s for every holder and query node, takes the earliest store's clock that a query node seconds, and never passes a running copy. If every node restarts with the same wrong time, that looks just like an outage, and no fix is possible: a time on disk is only a lower bound, and a reboot starts the monotonic clock afresh.

Nor can a query node tell that its clock is wrong if it is set back together with most of the stores in reach. That looks like the correction of clocks that were ahead, after which
the shards' clock stays ahead for good, and reads must go on. So a read without a time is for that earlier moment.

**Test.** `feed.TestKnownMostClocksAreSetBackTogether` is expected to fail. `replica.TestAQueryNodeBearsWitnessAgainstWrongClocks`, `feed.TestPollsCarryTheShardsTimeThroughAnOutage`. `TestStatusFailsWhileTheSealIsAheadOfTheClock` relied on this bug, and raced with the real clock. It now restarts all four nodes, and corrects the clocks only once the seal is five minutes ahead.

**Cost.** A restart of all three replicas takes up to 2 s longer while a query node is down. A slow clock that two nodes share can hold the shard's back until `--confirm-gap`. The poll's format changed.
