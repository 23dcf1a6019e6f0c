# Try a long range as a light fragment first, and spread the work that fell on one machine

This has since been replaced by [071](071-price-a-fragment-on-the-store.md), as far as the light try goes.

This adds a step to the trust of [015](015-trust-first-then-estimate.md), and goes on from [030](030-let-a-late-gap-repeat.md).

## Problem, and how we knew

On 23 machines the `day` mix broke down in its incident even at 200 queries a second, with most of their CPU idle. Three things were in the way.

1. **Steps stood for cost.** An incident's query is new, and reads some 800 series over 60 to 1,400 steps. From 64 steps on it was treated as a scan of the
   fleet: it queued in a lane of 24, left at once rather than in a round, and passed through nine merging stores. Its hundred calls cost more than its points.
2. **Every merging store was on one machine of its zone.** They were those of every twelfth triple, and the triples were dealt to six machines in turn.
   At 600 a second those three machines had 3 to 5% of their time idle, and most others about 30%. Every fragment waits for its slowest store.
3. **A lost zone's work all went to one other.** With zone a paused, the stores' machines in b were 46 to 54% in user code, and those in c mostly under 35%.

## Options

`standin` on the [23 machines](175-keep-one-set-of-figures.md#the-promise-on-separate-machines), with all rules and writes, and a build of `5f88779` whose choices could be switched while it ran. Over `day` without its incident,
each row had one burst of 15 s of the incident's first, cold queries. They ran in this order, and the first rows may still have paid for a colder cache, so they show a direction and no more.

| 200 a second, and a burst of 400 | p99 of the burst | The stores' cores |
| --- | --- | --- |
| Mergers spread at random | 1,050 ms | 71 |
| And a lane of 192 for long ranges | 477 ms | 61 |
| The same, with no mergers | 697 ms | 54 |
| **A small allowance first; what fits goes direct, in rounds, by a lane of 96** | **261 ms** | **44** |

| That, with a zone paused: 300 a second, and a burst of 600 | | |
| --- | --- | --- |
| The zone's work goes to the next zone | 709 ms | 52 |
| **To both others, by a hash of the store** | **476 ms** | **47** |
| And lanes of 256 | 842 ms | 55 |

Then old and new on one fresh set of machines, with the same seeds, cold query nodes, 90 s of warm-up, and a zone paused half way. One run each; `day` ran old first, and `week` new first.
None of the 708 answers checked was wrong.

| | Commit | p99 of dashboards | Worst 10 s | Failed | p99 of rules | The stores' cores |
| --- | --- | --- | --- | --- | --- | --- |
| `day` at 300, 5 minutes | `665fcb1` | 8.95 s | failed | 215 | 548 ms | 44 |
| | `f7df3c3` | **561 ms** | 927 ms | 0 | 304 ms | 41 |
| `week` at 600, 3 minutes | `665fcb1` | 132 ms | 283 ms | 0 | 138 ms | 28 |
| | `f7df3c3` | **100 ms** | 135 ms | 0 | 100 ms | 26 |

The difference in `week` is within what runs vary by. The three changes were measured apart only in the first tables.

## Choice

- **A fragment of 64 steps or more first goes out with an allowance of 4 million points,** an eighth of the usual. Stores check that from the index, before they read a shard.
  So the cost is bounded rather than guessed, and nothing has to be remembered about a filter that was never seen. A join with a large side skips this try.
- **Each merger sits one triple further into its run than the last.** At random they would spread over any layout, but every store would then need links to 33 others.
  With 13 machines a zone, dealt in turn, they would all meet again.
- **Among equally fit stores of other zones, a hash decides.** Even and odd triples would not do: those are even and odd machines too.

**It costs** a range that is not light one more round to the stores, and a light one its wait for a round: the median of `week`'s new queries rose from 39 to 52 ms.
Both incidents hit a job of about the median size, 10 and 12 targets. On the largest fifth of the jobs, those of over 30, the longer ranges still take the lane of 24. That was not measured.

**600 a second still fails:** 34% of the requests, in a run of three minutes of which two were the incident. Now the machines are short of CPU: with a zone down the stores' had 11 to 29% idle.
Most of the stores' time outside an incident goes to the newest steps and the late gap of fleet-wide panels, and about a sixth of it to the fleet-wide `sum by (team)`, whose side is 800 KB.

## What failed

- Wider lanes. They move the queue to the stores.
- Borrowing ranges from 16 steps on, so that a quarter of an hour is computed by one query node only. The stores' time fell by 18% from one 45 s to the next, but the cache was still filling, so we left it.

## Wrong guesses

- That the lane's width was the whole of it. With a wide lane the burst still took more CPU, and longer, than as light fragments.
- That `day` at 600 a second had CPU to spare but for the incident. An earlier run took 55 cores while it refused a third of the requests. Here one without any incident, catching up from a cold cache, kept the stores' machines about three quarters busy.

## The checker

That earlier run called 16 of 138 answers wrong, because the checker took a sender elsewhere to be at most 15 s behind, and it was over 66. Now `write --listen` publishes what has been acknowledged,
and `load --sender` holds answers to that: more strictly than before while the sender keeps up. A test stalls a sender for 90 s. The old assumption calls its right answers wrong;
the new check does not, and still catches a stale answer and one that is off by 0.1%. The 16 cannot be checked again, since nothing recorded that sender's progress, and no later run had it more than 17 s behind.
