# 754: Run rules at the senders' time while all dispute the clocks

**Problem.** After a restart of all nodes on fast clocks, rules waited ten minutes, and then recorded zeros for the future and fired alerts on absence ([RD8](bug-RD8-rules-after-a-restart-on-fast-clocks.md)).
That entry argued that no fix exists, since fast clocks and late senders look the same. It had considered only two courses: to wait, and to run by the clock.

| Option | Fast clocks | Late senders |
| --- | --- | --- |
| Wait ten minutes, then run by the clock (0.3.0) | records the future | reads times that have no data yet |
| Wait while the dispute lasts | right | no rule runs again |
| Limit the groups' horizon to the senders' time (not built) | a group that seems late skips to the present, and a new one begins there | the same |
| **Take the senders' newest sample for the present** | right | right, and as late as they are |

**Choice.** `rules/dispute.go` lowers the earlier of the two clocks that all of package `rules` reads. Nodes pass the senders' time on in their hellos, since one may get no writes.

- It takes effect only when the wait for the backlog ends. Every restart of over a minute begins with all senders late, and an ordinary one must not set the rules' clock back.
- While the clocks are doubted, that wait holds all evaluations, and not only those after the outage began. A second restart would otherwise run up to the first one's fast stamps.
- The senders' time runs on after 70 s of silence, or no alert on their absence could fire.
- A dispute lapses after a silence as long as itself. One old write to an idle cluster would otherwise hold rules back for good.

**Cost, and what stays open.** If the clocks are fast and no sender writes at all, nothing shows it, and rules go by the clocks. The same holds after a lapse.
Senders that are all late, and that an operator has allowed for with a large offset, make rules run late by both after such a restart.

**What failed.** The first version read the feed's view on each delivery. That deadlocked the tests' world, and would have put a lock on the path of every write. The dispute now keeps what it needs of the last view.

**Tests.** `internal/rules/dispute_test.go`, on the fake clock: clocks 30 minutes fast through five more restarts and outages, silent senders, senders that were always late, and an ordinary restart.
