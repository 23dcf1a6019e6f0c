# Admit work on the query node, by a window that the stores' delay opens and closes

This replaces [072](072-one-fair-queue-on-each-store.md), and answers [090](090-the-stand-in-does-not-yet-start-from-cold.md) together with
[109](109-let-a-computation-outlive-its-clients.md) and [110](110-keep-a-stores-queue-short-and-dull.md). [206](206-refuse-by-one-rule.md) replaces its rules of refusal.

## Problem, and how we knew

Asked for more than it could do, `4b2dc28` did less. Every query went to all stores at once and waited there, each store shared its time among all that waited, and
nearly all of them timed out with most of their work done. With 30 stores on two cores, goodput was 36 new queries a second when 45 were asked, 11 when 180 were, and 0.5 when 1,800
were. Rules failed with them, and writes fell 88 s behind. On one machine, 67% of the dashboards and 94% of the rules failed in the first four minutes from cold, with no sign of an end.

## Options

`scripts/measure.sh two-cores --prime --surge ...` on a virtual machine of 8 cores. Goodput is new queries answered within 10 s, each second of a 30 s surge.
These machines differ twofold in speed, so only figures from one of them compare: [Journal 175](175-keep-one-set-of-figures.md#overload) has the final runs, in turn.

| Who refuses | Goodput at 45, 180 and 1,800 a second | Rules' p99 at 1,800 | |
| --- | --- | --- | --- |
| Each store, a client with over 40 reads waiting (`4b2dc28`) | 36, 11, 0.5 | all failed | 1,800 users never have 40 each |
| The query node, beyond four scatters at once | 40, 39, 38 (at 40, 150 and 1,500; a reviewer's run) | 152 ms | a fixed limit fits one cluster, and it refused 3% of the cached panels |
| **The query node, by a window for each class** (first version) | **45, 56, 66** | 299 ms | |
| Each store, by one threshold on a priority, as in DAGOR (`8028442`, which the next commit removes) | only simulated: 98 to 100% of the capacity | only simulated | it refuses far sooner, but refuses half of a heavy dashboard on a cluster with room to spare |

The last two met in `test/overload`, one run each, at `8028442` and its parent. The threshold follows the work that a store has queued. A priority is a class, then a band, then a hash of the
request. The bands put a query that is asked again first, and a client that asks most of a class last. With the hash alone, a greedy client cost the modest ones 90% of their queries.

| Simulated | Window | Threshold |
| --- | --- | --- |
| Goodput in surges of 4 to 40 times the capacity | 95 to 100% (90% in another run) | **99 to 100%** |
| p99 of the time to a refusal | up to 1.2 s | **up to 33 ms** |
| Refusals after 2 s, of heavy queries among light ones | 0.3 to 0.9% | **none** |
| Heavy queries answered among light ones, of 1,100 | **110** | 5 to 7 |
| Modest clients' p99 beside a greedy one: light, medium, heavy | **0.49, 0.58**, 2.1 s | 0.71, 0.83, 2.1 s |
| Refused of a dashboard's 12 panels of a second each, at half the capacity | **none** | 5 to 7 |
| Cold start: answered from 10 to 40 s; failed of 10,800 | 98%; **51 to 54** | 98%; 113 to 118 |

**The threshold wins on refusals and on the worst goodput, and is the simpler.** It loses because it must decide on arrival, when a dashboard and a surge look alike. With a target delay of 12 s in place of 5 s it still
refused 3 or 4 of those panels, and a surge of such queries had no goodput at all. It also starves the lower class. We tried three sets of targets, and never ran it on real processes.

| How the query node learns a fragment's size | |
| --- | --- |
| A price from the last computation of that selector | Not built. It needs a model of how price grows with steps and windows, and a rule that it overrates waits behind scans |
| Ask one store first | Not built. At 1,800 queries a second the asking alone would take a quarter of two cores (an estimate) |
| **Send it, and let a store say that it is too heavy for its class; remember that by the fragment's shape** | Windows and waits then count fragments, and need no price at all |

## Choice

[architecture.md](../docs/internals/architecture.md#overload) has the rules. Four things in them took some finding.

**The delay is measured on the query node,** as a reply's time less the time that its store says it worked. A store's own queue would miss the sockets' and the kernel's, and small
fragments run where they arrive, so for them there is no other.

**A cold cache and a surge look alike for their first seconds, and want opposite things.** In a surge a long queue ruins goodput, since all in it are late. In a cold start a
short one refuses work that would have been done in 20 s. What tells them apart is that in a cold start many requests wait for the *same* missing panels. So the queue of queries that
were asked only once is 3 s long, plus six places for each such panel but the first.

**Sizes must not share a queue.** With one class for all up to 30 ms of a store, a job's panel (0.6 ms) waited behind a region's (30 ms). On 115 machines, 7.0% of the first 50 s of a cold start failed.
With classes at 5, 50 and 500 ms, and heavy jobs spread over the zones, 3.7% of the first 40 s did. We did not try one change without the other. The middle bound is now 30 ms.

**The query node is a resource too.** At 9,600 cached panels a second, two of six query nodes spent all their time encoding replies. They missed the feed, each waiting request then polled for it every 25 ms,
and they answered 503 to everything, while writes fell 53 s behind. Now replies queue for half of the cores, and waiters poll less as they grow. The same load then gave 5,660 answers a second,
one timeout, no 503, and rules at p99 743 ms.

**It costs** about 650 more lines in the five packages than `4b2dc28` had, where we had aimed for none. Fairness is by turns, not by price, so it holds only within a class. A heavy query of a new shape
waits in the light queue before it is found out. That made 16 to 29% of their refusals late in the simulation, so that queue is now only 0.75 s long while a heavy class is overloaded.

## What failed

- **Eviction went by how long an entry took to compute, which now included its wait.** So a surge's results, each 5 s in the queue, pushed out the panels that people keep open, and 2.3% of those then got 429.
  It now goes by the stores' price, and a result that was computed under pressure and never used again goes first. That left 6 of 8,500.
- **The first rules gave no goodput at all for queries that take a store a second.** Each query node kept five waiting whatever their size, which was 18 s on three nodes. The simulation in `test/overload` found this,
  and twelve more failing cases, before any run did.
- **A window that could close by one for each reply** closed to nothing in a round trip, and left stores 47 to 62% busy. It now closes by a quarter at most.
- **Counting how often a text was asked** let one client that walks a query back through time pass for a crowd. The count is now by range too.
- **Counting the requests in the crowd, and not its panels,** let one slow and popular panel pass for a cold cache. Beside it, a simulated surge's goodput was 3%.
- **Letting any instant query of up to 30 ms pass for a rule** gave real rules a simulated p99 of 5.3 s beside one greedy client. Those over 5 ms now have a class of their own.
- **A class for the excess of a greedy client** either halved the goodput of a bare surge on two cores or did nothing that turns do not. `a5d23f8` has it.
- **A query node that woke from a pause refused what had queued in its sockets,** though it could answer it all in a moment. Two fault tests failed, `pause-query` and `rules`.
  A queue that has been idle now takes a burst of 8 s, a node's own pause does not count as slow stores, and the light window closes no further than 16.
- **Targets of a second for heavy classes** let a greedy client's reads stand on the stores, and modest clients' p99 passed 3 s in the simulation.

## What is still wrong

[The final runs](175-keep-one-set-of-figures.md#overload) show no collapse, and several misses. An audit added more.

| Miss | Likely cause, not confirmed | What to try |
| --- | --- | --- |
| One machine takes 4 minutes or more from cold, and its warm p99 is 260 ms or more | Stores use 24 of 32 cores. A quarter of that selects series again, since 45% of selections miss their cache | Less work, before any more rules |
| Rules are refused, and 429s come late, on stores short of memory | Memory is a second admission that the windows do not hear | Let such a refusal close the window and queue again, and keep room for rules |
| 429s after 55 s | Queries asked three times each pass for a cold cache | Tell a cold cache by the node's own share of hits |
| Recovery in 12 to 26 s | Computations keep their places with nobody waiting | Drop those that no store has begun |
| 45% refused at 9,600 a second, with query nodes half idle | Replies get half of the cores | Cache encoded replies, or give them a window |

## Wrong guesses

We expected the stores to be the only bottleneck, and `week` at 9,600 to need no more of them than at 4,800. The query nodes gave out first.

We expected one order by deadline, arrival plus a multiple of the price, to do for all sizes. On paper it fails in a cold start: all heavy scans fall due together, and block every small one for as long as they take.
