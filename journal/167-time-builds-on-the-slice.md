# Time builds on the slice

## Problem, and how we knew

The target is 150 million series on 288 cores. `standin` has a sixth of that many series on each store, and writes only an eighth of them.
So it cannot show what a change costs a real store, and `full` needs 70 machines.

## Options

| Set-up | Series in a shard | Seeding | Verdict |
| --- | --- | --- | --- |
| `slice`, aged, 31 days | 357,000 | 33 to 51 s on 21 cores; 23 GB | **Chosen** for `people`, whose SLO pages need a month |
| `slice`, aged, 8 days | 357,000 | 11 to 19 s; 8.6 GB | **Chosen** for short runs of `week` |
| `standin` | 67,000 | not timed again | Kept for the tail of 300 stores |

## First results

`f3fbc21`, with only the lab's commits added, ran in turn with a build that has this release's first fixes. The machine was an otherwise idle AMD EPYC of 32 cores.
Each run had fresh seeds, 600 queries and 417 rules a second, and all writes. None of 584 checked answers was wrong.

`week` used the short command in [workload.md](../docs/internals/workload.md#set-ups). No measured request failed. Times are in milliseconds.

| Build | p99 | p99 as the zone returns | Rules' p99 | Slowest new fleet-wide week | Writes' p99 | Stores' cores |
| --- | --- | --- | --- | --- | --- | --- |
| `f3fbc21` | 42, 41, 34 | 49, 63, 47 | 58, 72, 46 | 704, 2,289, 668 | 841, 907, 1,153 | 7.7, 7.5, 7.5 |
| `7bcff96` | 37, 62, 39 | 52, 110, 69 | 61, 115, 66 | 367, 630, 245 | 1,051, 1,125, 1,044 | 7.3, 7.8, 7.2 |

In a minute's run, the seconds after the pause are over 1% of the writes, so the writes' p99 is likely to be lower in a full run.

`people` used `--mix people --warm-up 50s --duration 40s --fault-at 10s --heal-at 25s --timeout 15s --checks 10`, on 31 days. The stores used all 13 cores in every run.

| Build | Queries failed | p50 | Whole pages failed | Look-ups failed | Rules' p99 |
| --- | --- | --- | --- | --- | --- |
| `f3fbc21` | 3.3, 0.5, 2.2% | 116, 70, 105 | 23, 7, 22% | 15, 4, 14% | 822, 578, 1,208 |
| `8511c9c` | 4.4, 5.9, 3.9% | 264, 312, 173 | 26, 31, 28% | 12, 17, 14% | 1,245, 1,149, 977 |

The later build failed more queries in every run. The seeds differed, and [with equal seeds](176-compare-builds-with-the-same-seeds.md) the gap did not recur.

## Wrong guesses

We expected 50 s to warm `people`. Failures were still falling 70 s into each run, so these figures include the end of a cold start. Use at least 90 s.
