# Keep one fair queue, on each store

[108](108-admit-work-on-the-query-node.md) and [110](110-keep-a-stores-queue-short-and-dull.md) have replaced this.

This replaces [026](026-one-queue-for-heavy-scans.md), [035](035-let-short-scans-take-turns.md) and the lanes of [020](020-bottlenecks-in-order.md).

## Problem, and how we knew

A read passed a ladder of allowances, a limit on estimates, a gate, one of five lanes and a limit on its fan-out on the query node, and then took turns on the store. All meant
"small work first", by four different measures. Those on the query node counted only that node's work, so twenty nodes would have let twenty times as much through. None knew who was asking. From
cold, 1.4% of the first 150 s failed on `standin`, and a store ran each scan on one core.

## Options

Old is `31fdb5e`. New has this queue, but also everything else that was done meanwhile, such as faster kernels and a cheaper transport; the two were not separated. One run each, without writes, on a machine
whose other work is given as its load average. `medium` has 30 stores on 8 cores, and `small` 6 stores on 4. All have 100 rules a second.

| From cold: `medium`, `fanout-lab load --rate 200 --warm-up 0 --seed 5` | Load | p99 in each 10 s | Failed | p50, p99 of rules |
| --- | --- | --- | --- | --- |
| Old | 49 to 80 | 5.5, 10.9, 24.6, 1.6, 0.3, 0.3, 0.2 s | 0 | 57, 452 ms |
| **New** | 46 to 53 | 7.4, 14.4, 0.2, 0.3, 0.1, 0.1, 0.1 s | 0 | 6, 535 ms |

| Beside a greedy client: `--rate 100` | Load | The others' p99, before and beside it | Rules' p99 | The others' failures | Greedy queries answered |
| --- | --- | --- | --- | --- | --- |
| `small`, `--greedy-rate 150`, old | about 140 | 313 ms, 1,150 ms | 64, 251 ms | 8 | 559 of 3,751 |
| **new** | 131 to 58 | 79 ms, 80 ms | 23, 55 ms | 0 | 831 |
| `medium`, `--greedy-rate 30`, old | 80 to 121 | it had not caught up before the flood began | 313, 289 ms | 125 | 4 of 751 |
| **new** | 53 to 44 | 151 ms, 257 ms | 34, 49 ms | 0 | 105 |
| new, an earlier build, `--rate 150 --greedy-rate 60` | 175 to 400 | 521 ms, 1,230 ms | 253, 603 ms | 0 | 70 of 1,801 |

No rule failed in any of these. By what was answered, the flood was about five times the capacity on `small`, and ten times on `medium`.

## Choice

Weighted fair queueing on the store, over the [prices](071-price-a-fragment-on-the-store.md) of reads. A client has one flow for its cheap reads and one for its expensive ones. A worker runs a millisecond of the read that would end
first if each flow had its share. Cheap flows weigh 32 times as much, and rules 32 times more again. An outside ruler cannot say what it is, so any cheap instant query has that weight.

Stores do not agree on an order by talking. They see the same reads at nearly the same prices, and within a factor of four a client's reads go in order of arrival.

A store sheds the most expensive read of a client that has over 40 waiting, if those would take over 10 s. The count spares a large dashboard, and the time spares a rollover's many short reads. That refusal is final: no other replica is asked, and
the query's other stages and other stores stop. A hedge of a store that still speaks is now paid for by its price, so hedges add 4% to the work, and not just to the calls.

**It costs** more code. The old parts had 887 lines, and the new ones have about 1,240, and 320 more for the price. There are two queues where there were ten, but these also
give fair shares, run one scan on all cores and share passes. The second queue is for a query node's memory, and only large stages meet it. The weights of 32 and the count of 40 were reasoned, not swept.
A greedy client's most expensive reads may time out in its own queue, and get no 429: 45 of the 751 above did, after 20 s. None of this has run on `standin`.

## What failed

- **Fairness alone starved the flagship.** From cold it is the most expensive read, and cheaper ones keep coming: 141 requests timed out at 20 s, all fleet-wide. The old gate was told how many requests awaited each stage.
  A store cannot know that, but the popular reads are the ones that arrive first. So the oldest expensive read gets half of the time for such work (`1697223`).
- **Outside rules were shed,** 189 of them in one run on a starved machine. Their wait had been estimated from the speed of expensive work, which [rests](073-rest-when-the-kernel-keeps-threads-waiting.md). A cheap flow is now judged by its own backlog alone.
- **Of 3,751 greedy queries, 2 were answered.** The cheaper half of each ratio pushed other reads out of the queue, and was then run although its other half had been shed. Now the first refusal stops the whole query (`731c83a`).
- **All cores at once took too much memory.** Twenty workers each began a partial of their own, a query that should have been cut into tasks got 422, and `TestBounded` saw a store at 113 of its 96 MiB. A scan now gains
  workers one slice at a time, while it holds little (`34d1003`).
- **Slices that ran for seconds held every worker.** In the fault `huge-samples`, one histogram of 100,000 buckets was priced as cheap, and light queries waited 7 s and were shed. A worker whose cheap slice overruns is now replaced (`fa19769`).
