# Let small reads pass a whole dashboard of large refreshes

This changes the order of [110](110-keep-a-stores-queue-short-and-dull.md).

## Problem, and how we knew

On `full`, `people` had a p99 of 439 ms while the stores used 103 of 240 cores. A temporary build logged every fragment on the slice.
Of those that cost a store about 1 ms or less, rules had a p99 of 104 ms and refreshes 576. Three fifths of the slowest requests read only a job.

A crowded store runs one read at a time, beside its rules ([207](207-run-as-many-reads-as-a-store-gets-cores.md)). A fleet-wide page brings it some twenty refreshes, priced at 3 to 14 ms each.
Each let smaller reads pass for eight times its price, but together they took half a second or more. So they were soon overdue, and every small refresh waited for them all.

## Choice

- **Patience.** A read of over 0.5 ms now lets others pass for 128 times its price more, up to a second.
- **Share.** A light read of up to 2 ms is charged at the share of a refresh. It had got a fifth of a store that was at work on large refreshes.
- **Declining.** A store no longer reads the labels of shared rows that are over their cap, or counts them exactly. That was 250 fragments in a cold start, and 100 in 30 s of `people`.

All runs are of `slice`, aged, at 600 queries a second, with all writes and rules and no fault. No checked answer was wrong. Times are ms.

In turn, on a busy machine, with 8 cores for the stores. These are single runs of 30 or 40 s, after a warm-up of 35 or 40.

| `people` | Before | Patience | All three |
| --- | --- | --- | --- |
| Seed 77: p99 | 354 | 261 | 201 |
| Its small refreshes' p99; its small light reads' | 221; 291 | 156; 202 | 127; 124 |
| Seed 5120: p99 | 616 | 350 | **633** |
| Its small refreshes' p99; its small light reads' | 576; 383 | 187; 292 | 481; 213 |

The 633 came from one spell of 10 s, whose cause we did not find.

Side by side on 32 cores, with three for each zone. The stores were full, and heavy reads from the warm-up still set the p99. The percentiles are of evaluations, in 33 s after 33.

| `people`: before, all three | Seed 811 | Seed 812 | Seed 813 |
| --- | --- | --- | --- |
| p90 | 1,350, 274 | 1,019, 186 | 330, 143 |
| p97 | 6,032, 716 | 2,219, 586 | 782, 353 |
| p99 | 10,590, 1,536 | 5,962, 2,778 | 1,361, 1,158 |
| Failed | 198, 55 | 162, 139 | 16, **24** |
| Writes' p99 | 693, **774** | 306, 291 | 293, **304** |

An overload of `day`, on 12 busy cores, says nothing clear. Its failures went from 45 to 2%, from 54 to 36%, and from 25 to **35%**.

**It costs** a large refresh up to a second more, if small reads fill its store. A surge of very small new ranges now takes up to 16 parts of a store to each heavy class's one, where it took 4.

## What failed

- **The same for a cold cache.** Side by side, a cold `week` held after 30, 9 and 15 s before, and 29, 12 and 16 s with all three. Its failures rose from 1,297, 0 and 14 to 1,367, 12 and 42, and the added ones were heavy reads.
  So a ticket now says whether its node's cache is cold, and then has the old patience and share. Declining alone took a cold start from 10 to 8 s, in one pair.
  Three more pairs, in turn on 7 cores, did not bear that out. The final build, with [368](368-spread-large-refreshes.md), held after **10**, 13 and **13** s against 9, 13 and 12, and refused **39** requests in one run, against none.
  Its warm p99, in each 10 s from 30 s on, was 19 to 90 ms against 24 to 78.
- **One more place for small reads** ("Try one more place for small reads", which the next commit removes). In the run of [368](368-spread-large-refreshes.md) it took their p99 from 91 to 72 ms, but that of rules from 35 to 42.
  On full stores, the writes' p99 rose by 16 to 20% in three pairs of three. Beside spreading, the dashboards' p99 gained nothing by it.

## Wrong guess

We expected the large scans themselves to be the tail. They were a quarter of it.
