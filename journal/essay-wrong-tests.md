# When the test was wrong

Our rule is that a failing fault test means a bug in the system, and that nobody changes its limits or reruns it until it passes. In these five cases the test itself was at fault. Each time we first found the mechanism, and then replaced the check with one that is as strict.

## The checker failed a right system

**Its own client broke a read** (AY2). Once, in `rot`, a read with a timeout of 10 s ended after 1 ms with "context deadline exceeded". The checker gives up some writes within 5 ms, on connections that reads also used. `net/http` lends a connection out again as soon as a reply without a body has arrived,
and closes it with the first request's error if that deadline passes just then. The race lasts microseconds. Against a server that answers at once, 11 of 30,000 reads failed so on shared connections, and none of 28,000 on their own. Those writes now have their own connections, and the traffic and rules are unchanged.

**It looked before rules were due to resume** (CX10). With seed 5063, no group had an evaluation 31 s after the last outage. The manual says that rules wait for as long as the outage lasted and 10 s, from 20 s to 70 s. The last two outages counted as one of 22 s, but the audit always came after 30 s.
It now comes after the documented wait and the same 10 s of slack, and demands the same evaluations.

**It judged a request by one series** (IX13). In 1 of 8 runs, `ha-pairs` objected that a sender got 202 although its sample was stored. The cluster's files had that sample for 13 of the request's 24 series, so 202 was right. The check had held only while all series changed hands at one time.
It now demands 204 if all are stored, and 202 if not. We also found that the fault's second cut-off no longer forced a takeover, so it now harms a leader as the first sender takes its series back.

## A test that had stopped testing

The search no longer refuted the planted flaw "the poll leaves out the outgoing voter" (GZ5). No store misbehaved. Since [A1](essay-slow-leaders.md#demoting-a-silent-voter) a leader keeps a voter that the third store hears, so the scenario of a demotion no longer had one. Only the planted flaw showed that. The scenario now fails unless the demotion is proposed.

## A seed that did not repeat

The rules' stories did not always run the same way (RX6). `bubble.Test` sets the process to one thread and puts that back, and the first parallel test to end put it back under the others, where the race detector can crash. Also, a group's id decides its owner and its times, and was a hash of a random temporary path.
Bubbles now take turns, and in tests the id depends on the test's name. Goroutines that wake at the same fake instant still run in any order, so a seed does not fix every interleaving.
