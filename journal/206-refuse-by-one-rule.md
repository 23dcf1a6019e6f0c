# Refuse a read if its expected wait is over one of three bounds

This replaces the rules of refusal in [108](108-admit-work-on-the-query-node.md). Its classes, windows and turns stay.

## Problem, and how we knew

`lane.refuse` chose among eight allowed waits, some counted in seconds and some in places, so nobody could predict it. It also broke the order of promise 8.
With six stores on two cores and the `people-outage` mix, `cc5c3ae` failed 52 and 59% of the rules that came over HTTP, about as many as of the panels.
New range queries gave way to a queue of refreshes, but not to one of light instant queries.

Three open bugs had causes in this package:

- **B20.** Each query node let a few queries wait, whatever they cost. With queries of 3 s on three nodes, the stores stayed busy and nearly every answer came after 10 s.
- **CX8.** Abandoned work went last on its own stores, but a new panel went to the next zone. Where zones share cores, a panel of 1.4 s took 2.9 s.
- **BU3.** A flooded node from which other processes took 2 s counted as paused, and refused nothing for 15 s.

## Options

| Rule | |
| --- | --- |
| One bound for each class | Not built. `test/overload` needs a dashboard's 17 s of panels to be let in, and a surge of the same queries from the same client to be answered within 10 s |
| A bound that shrinks as the queue gets older | Not built. It would refuse a queue that stands at 4 s and does not grow, which has always been let be |
| Judge a client's page by its first panel | Not built. In an overload of people every newcomer has a page, so all would wait for the longest bound |
| **Three bounds: for a dashboard, for a longer queue, and for one that has had to refuse** | Below |

| Simulated, by `go test -v ./test/overload` | Before | After |
| --- | --- | --- |
| Goodput in 24 surges | 95 to 100% | 98 to 100% |
| Goodput beside a greedy client | 89 to 100% | 98 to 100% |
| Goodput in B20's mild surge, on 12 seeds | 15 to 25% | **70 to 90%, mean 83** |
| Late refusals of heavy queries among light ones | **0.5 to 1%** | 2 to 3% |
| Late refusals of queries that are asked thrice | 30 of 8,818 | none |
| Failed in a cold start, of 10,800: named clients, one client | 73, 42 | 53, 66 |

On real processes this change alone took the failed rules from 52 and 59% to 6 and 10%. [207](207-run-as-many-reads-as-a-store-gets-cores.md) has those runs, and took the rest.

## Choice

[architecture.md](../docs/internals/architecture.md#overload) has the rule. What took finding:

- **The stores' delay is the estimate that query nodes share.** The heaviest window cannot close below one, so a long delay there means that other nodes' reads fill the stores. It counts as an overload, before any refusal. That mended B20 in part.
- **A late refusal is blamed on the queue that delayed it.** This replaces the count of requests that had gone from the light queue to a heavy one. It acts a little later, which is the 2 to 3% above.
- **Abandoned work does not use up a zone's turn,** so the next panel of its class lands on the same stores, which run that panel first. That was CX8. A second new panel, or one of another class, may still run beside it.
- **A node whose requests get on, or that had a fifth of its cores, was not paused.** That was BU3.

**It costs** the longer wait that a query with many askers was allowed. Such a query still goes first. An overloaded light queue is now always 0.75 s long, where it was 3 s, so about 2 s more of a surge is refused. The package did not get shorter.

## What failed

With an overload remembered for 5 s, or three reads' time, the heaviest queue forgot it in chance lulls. Goodput was 85% in 2 of 30 runs of one surge, at the test's limit. With five reads' time it was 95% or more in 96 runs. It is now six.
B20's test passed at once, at exactly its limit, and only other seeds showed that this was luck. Its own seed now gives 90%, but four of twelve give under 85%, which is that limit. So B20 is mended only in part.

## Wrong guesses

We expected the rule to end five more bugs.

| Bug | Why it stays |
| --- | --- |
| [B18](bug-B18-an-incident-costs-other-users-panels.md) | In its test, the first query of somebody in the incident and that of another user differ in nothing that a server can know. Together they are twice the capacity |
| [B19](bug-B19-a-cold-cache-fails-requests.md) | Its test has about 58 s of work, and its last client leaves after 50 s |
| [AX2](bug-AX2-timeouts-near-the-top-rate.md) | Long evaluations on a query node's own cores still wait in no queue |
| [BS3](bug-BS3-a-large-rule-file-waits-for-reads.md), [BX1](bug-BX1-a-full-node-cannot-judge-a-message.md) | They are about memory that running reads hold, and neither goes through admission |
