# Take shared locks off a read's way

## Problem, and how we knew

Once a goroutine has waited a millisecond for one of Go's mutexes, that is handed on in order, and each holder then goes to the end of the run queue. On a node that is short of cores the line does not end, however briefly the lock is held.

- With [spare threads](1010-give-a-query-node-spare-threads.md) and 3,000 panels a second beside the backlog of writes, only 64 were answered in 12 s. In a trace, 35% of all waiting was for mutexes, nearly all for admission's. Each refused read took it twice, and those that gave up their places waited behind them.
- In `pause-query`, with the race detector on two cores, the woken node's goroutines waited 698 s for mutexes in 8 s. The listener's had 38% of that, admission's 31%, and the feed's 20%. The queues of writes spent over a third of their waiting at the feed's.
  That is the likely place of the writes that [910](910-take-turns-at-a-query-nodes-cores.md) could not find. It is not proven, since no write took 5 s in any of these runs.

## Changes

| Change | By itself |
| --- | --- |
| The feed's view and settings are loaded without its lock. In a large cluster a report renews a view that is about to expire | Not timed. It takes hundreds of stores to show |
| A read joins a crowded lane by a list that needs no lock, and a refused one just goes | At 3,000 a second, 678 answers in place of 64, and a p99 of 1.2 s in place of 13. One run each. `8d057ec8` gave 1,964 and 1.1 s |
| A request takes only its own connection's lock, and an unchanged web config is read without one | Not timed |
| A reply of up to 32,768 points waits for no core | Below |

The lane of replies narrows to one place while writes are slow. Cached panels were computed, waited there, and were then refused. These runs are of 10 s, in turn, in the set-up of 1010, on a machine with a load of about 100.

| Panels asked each second | | Answered each second | Their p99, s | Refusals' p99, s | Writes a second |
| --- | --- | --- | --- | --- | --- |
| 1,200 | All replies wait | 361, 386 | 9.0, 9.4 | 1.5, 1.6 | 150, 136 |
| | **Small ones do not** | all, all | 1.7, 1.0 | none | 68, 95 |
| 3,600 | All replies wait | 292 | 9.4 | 1.3 | 83 |
| | **Small ones do not** | 162 | 1.1 | 0.9 | 66 |

**It costs** a sender's backlog up to half of its pace, while cached panels alone could fill most of the node. On `full` they take under a tenth.
At three times such a node's capacity nothing timed out, but goodput is a seventh of it. Refusing and the writes then take nearly all of the one core that the node gets. So AX2 and [K15](bug-K15-an-incident-without-a-zone.md) stay open.

## The pause

With the race detector on three cores, `pause-query` passed with a slowest write of 840 ms, and of 1,186 ms after the change for small replies. But `8d057ec8` passed too that day, with 1,879 ms. Each is one run.

On two cores its load is over the cluster's capacity, and it failed in all three runs: two with spare threads, and one without. Their slowest writes took 1.4 to 1.7 s. Reads timed out or got 429, or lacked samples of 5 to 6 s before.
A temporary log in two of the runs showed that the nodes were pressed then, which allows 30 s ([FR1](bug-FR1-a-stale-step-outlasts-five-seconds.md)).

A last pair ran side by side, on two cores each of a still busier machine. Both failed, with 8 reads unanswered. The slowest write took 4.5 s on `8d057ec8`, and 3.3 s with all changes.
The latter's seal also stood still from a moment at which the woken node logged a failed write, and passed its bound by 0.3 s. P21 has it wait after such a refusal; we did not check why the witness made no allowance.

## A surge that fills the stores

Six stores of `medium` shared two cores, and the query nodes two more with the generator, beside 150 dashboard queries and 28 rules a second. Two runs of `scripts/measure.sh two-cores` with all changes had surges of 20 to 25 s. No rule failed, senders stayed within 1 s, and 63 checked answers were right.

| Surge, a second | Goodput | Of the rest, 429 within 2 s | Cached panels' p99, ms |
| --- | --- | --- | --- |
| 120 | 120 | | 26 |
| 360, in the same run | 214 | 99% | 932, and 9 failed |
| 240 | 202 | 98% | 43 |
| 680, in the same run | 245 | 98% | 187 |

So promise 8 holds at three times this capacity, but for those cached panels. The others of the rest outlasted the client's 10 s. The earlier build was not run.

## Not built

To refuse at the door, before a read joins its lane. Clients could then no longer take turns. A batch of writes still takes the feed's lock twice, to check its receipt's history.
