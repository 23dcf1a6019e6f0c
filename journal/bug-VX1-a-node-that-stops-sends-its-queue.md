# VX1: a node that stops first sends what it has queued

**Showed.** By reading: on SIGTERM a query node exited with alerts and their ends still queued for Alertmanager. They were late until some node had resumed their groups.

**Cause.** The library's queue began to drain when it was stopped. [Ours](bug-RX4-repeats-do-not-pile-up.md) was never told.

**Fix.** `Ruler.Close` waits for the queues, for at most 2.5 s. That is over before the groups move, and an Alertmanager that hangs cannot hold the node.

**Test.** `rules.TestANodeThatStopsFirstSendsWhatItHasQueued`.

**Cost.** A query node whose Alertmanager hangs takes 2.5 s longer to stop.
