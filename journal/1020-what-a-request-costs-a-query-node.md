# What a request costs a query node, and no shared rows for a window

## Problem, and how we knew

At full size, reads were over half of the query nodes' CPU under `day` and `people` ([903](903-every-row-at-full-size.md)). We profiled both on `medium`, aged, with windows on 30 stores and six cores of a busy machine.
These are shares of the query nodes' CPU, from one run each. They overlap where one part calls another.

| Part | `day` with its incident | `people` |
| --- | --- | --- |
| Shared rows, and subtotals | 11, and 5 | 4 |
| System calls | 11 | 11 |
| Fragments, with their merging | 9 | 8 |
| Copying an entry to add steps to it | 7 | 10 |
| Parsing and planning | 5 | 8 |
| JSON and compression | 5 | 10 |
| Writing the cache to disk, which has a limit for each second | 5 | 4 |
| Growing stacks | 4 | 3 |
| Marking, for the collector | 2 | 3 |

**The profile is flat, and a request's CPU has fallen by less than our runs can show.**

## Shared rows

[922](922-what-still-pays-with-windows.md) left them in doubt. A temporary generator sent only the incident, for 30 to 36 s with a zone paused, on a job of a given rank among 65. By Zipf's law, the median job of `standin` is about as large as rank 21 here.
One build had rows on, or off for fragments of up to 12 shards. Each row is one pair with one seed. No checked answer was wrong.

| Rank | How | Query nodes' cores: on, off | Stores' cores | p99 in ms, or failed |
| --- | --- | --- | --- | --- |
| 15 | In turn, 400 a second, two query nodes | 1.04, 0.89 | 1.33, 1.41 | 162, 146 |
| 15 | The same, with four | 1.28, 1.10 | 1.57, 1.59 | 1,470, 1,000 |
| 21 | The same, as two builds, while other work rose | 1.29, 1.24 | 1.61, 1.81 | **266, 932** |
| 33 | Side by side, 240 a second each | 0.73, 0.65 | 0.96, 0.89 | 553, 343 |
| 21 | The same | 0.83, 0.82 | 1.06, 1.35 | 77 failed, 6 |
| 15 | The same | 0.81, 0.78 | 1.14, 1.32 | **20 failed, 22** |
| 9 | The same | 0.85, 0.90 | 1.10, **1.78** | 698 failed, 209 |
| 2 | In turn. Its rows are too many to share | 1.64, 1.67 | 3.97, 3.99 | 1,834 failed, 2,191 |

**A narrow fragment of up to 12 shards now shares only subtotals.** The tail was shorter in five of the seven pairs that share rows, as in both of 922. We think that with rows the whole crowd waits for one large first fetch.
**It costs** the window's stores a median of 12% more, and saves the query nodes only 4%. The commit's "a seventh" is from the first two pairs alone.
At full size a median job is about as large as rank 2, so this should change little there. The code stays for wide fragments, and for clusters without windows.

## The other changes

| Tried | By itself | Kept |
| --- | --- | --- |
| Join tables row by row, while each is in the processor's cache | 1,000 rows of 700 steps: 2.63, 2.85, 2.62 ms before, and 1.93, 2.01, 1.86 after. No clear gain for 20 rows | Yes |
| Grow a flight's stack at once, and compute a single gap on it (`65230c85`) | Stacks took 3.2% of a profile before, and 3.4% after | No |
| Both, in three pairs of the incident | 1.27, 1.15, 1.17 cores before, and 1.29, 1.13, 1.29 after. Two overloaded pairs each of `day` and `people` showed no gain either | |
| No owner for a narrow query, in one pair | Query nodes 1.10 to 0.94 cores, stores 1.59 to 1.89, p99 1,000 to 191 ms | No |
| Keep parsed queries | Not built. Parsing is 2 to 6%, and planning changes the tree in place | |

Without an owner, each query node reads its own subtotals. That moves work to the few stores of one window, which are the bottleneck for a large job. Its tail is worth another look, on 32 quiet cores.

## A restarted node

In an upgrade at full size, the tail was the panels that a restarted query node held while it loaded 5,480 files, for 1.2 s. **A panel now has its own files loaded next,** and waits for no others.
With 913 files, the first answer came 297, 232 and 245 ms after the process began, and now comes after 88, 84 and 87. That query had no file. Loading on all cores would have kept a wait that grows with the cache.
