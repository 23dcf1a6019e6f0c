# Why `day` fails on 300 stores of one machine

## Problem, and how we knew

With windows, `standin` failed 61 to 68% of `day`'s queries, where a probe had failed 4 to 16% ([890](890-windows-at-full-size.md)). We had no quiet machine of 32 cores, so we made a sixth of that run: 4,000 targets, aged, on 48 stores and five cores.
It keeps every request for the fleet or a region, whose cost shrinks with the series, and one in six of the others. Warm-up and fault are the same: 40 s, then 45 s with a zone paused for 35. It failed 67%.

Other work kept the machine's load near 100 throughout, so its cores were worth about half of quiet ones. Every run here is **one run**. No checked answer was wrong.

## Who asks

A temporary build logged each fragment. An overload hides the demand, so these are the wide requests alone, on `medium`, which has a twentieth of the series. The figures are the stores' cores.

| Fragments for the fleet or a region | First 45 s | Next 43 s |
| --- | --- | --- |
| First fills | 1.51 | 0.11 |
| The newest steps | 0.42 | 0.17 |
| Earlier steps: a late sender's, or those of a longer range | 0.32 | 0.09 |
| On-time partials, and the late series beside them | 0.36 | 0.07 |
| Scripts and look-ups | 0.04 | 0.03 |
| All | 2.66 | 0.47 |

**The run never leaves its cold start.** The panels are opened on eight ranges, with ten steps and two windows. Filling them took 120 core-seconds, or 96 by the stores' prices.
On `standin` that is about 2,000 (estimated), and 32 cores have 2,700 in the whole run. Warm, they need about nine cores. Such panels are about a tenth of the requests, which is about the share that the probe failed.

Why did everything else fail too?

1. **The query nodes starved.** The kernel shares cores by threads. Beside 200 busy stores, two nodes of 32 threads get 64/264 of 32 cores, which is 7.8, and the failed runs had measured 6.1 to 8.1.
   A query of the incident costs them 2 to 3 ms. Most refusals came from the queue in which reads wait to begin.
2. **A crowded window's stores rested.** Light work rests up to eight times as long as it has run ([110](110-keep-a-stores-queue-short-and-dull.md)), and the incident has only four stores.
3. **Sharing stopped when it was needed.** A node that was short of cores shared only 16 rows for each shard asked. That is 96 for a job's window, and was 4,800 in the probe. We found this by reading, and did not measure it by itself.

## Options

| The sixth | Failed, seed 9210 | Seed 4417 | Rules' p99, s |
| --- | --- | --- | --- |
| Before | 67% | 38% | 2.6, 3.5 |
| With [910](910-take-turns-at-a-query-nodes-cores.md), [921](921-what-the-newest-steps-still-cost.md), and subtotals first | 65% | | 4.2 |
| **And stores at a niceness of 8** | 26% | 30% | 1.2, 1.6 |
| **And no rests beside narrow reads,** with ten minutes of other changes | | 15% | 1.0 |

Two changes were also tried by themselves, in two clusters side by side: `medium` on 24 stores.

| | Without | With |
| --- | --- | --- |
| No rests, the incident alone: the median of its first fills | 245 ms | 163 ms |
| The same: queries that failed, of 17,000 | 3 | **65** |
| No rests, beside cold wide panels: that median | 5.1 s | 3.8 s |
| The same: failed | 73% | 64% |
| Subtotals before rows, the incident at 270 a second: the query nodes' CPU in 15 s | 8.8 s | 8.1 s |

## Choice

`fanout up` lowers the priority of 30 or more stores that are over three to a core. Longer rests would do as much, but they leave cores idle, and made a new wide panel four times slower (110).
A whole process is lowered, so no thread holds a lock that a more urgent one needs, as in [020](020-bottlenecks-in-order.md). **It costs** the stores their share beside other programs, and a store that is started again by hand does not get it.

Subtotals now come before rows where a fragment asks up to 12 shards, which [291](291-share-subtotals-and-give-a-crowd-one-owner.md) had undone for wide ones. The limit for a node that is short of cores is gone, since operators over rows now have a queue that refuses.

**The target is not shown to be met.** None of this has run on 300 stores, and by the first table the wide panels cannot be warm after 40 s. That needs cheaper points at steps of 15 to 165 s, which took 3 to 4 ns.

## Wrong guesses

- We had blamed senders that fall behind. The sixth failed as much with senders 7 s behind.
- We then blamed the third cause alone. But in a run of only the incident, most fragments were shared, and it was the query nodes that were full.
- Two pairs of runs showed no effect of the rests. On 30 and 48 stores the job's window was too wide to count as narrow.
