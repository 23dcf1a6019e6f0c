# Compare builds with the same seeds

## Problem, and how we knew

Pinned reads, the settled seal, rulings on whole HA scrapes and protobuf entries all lie on busy paths, so we needed their cost.
In [the first runs on the slice](167-time-builds-on-the-slice.md), a build with only the first fixes failed 4.4, 5.9 and 3.9% of `people`,
where 0.1.0 failed 3.3, 0.5 and 2.2%. Every run had its own seeds, so that could have been a regression or chance.

## Options

| Option | Verdict |
| --- | --- |
| More runs with fresh seeds | Not tried. With Zipf popularity a few pages decide a run's cost, so it would take many |
| A new seed for each round, shared by both builds, for the fleet and the traffic | **Chosen.** Both builds then get the same schedule of requests |

## Result

[benchmarks.md](../docs/benchmarks.md) has the commands and the full tables. The changes were measured together, and the fleet has no HA pairs.

| Three rounds | 0.1.0 | With the changes (`eb29fd7` for `week`, `e4f5ea6` for `people`) |
| --- | --- | --- |
| `week`: p99, ms | 110, 51, 42 | 39, 38, 42 |
| `week`: stores' cores | 9.0, 8.1, 7.8 | 7.4, 7.7, 7.6 |
| `week`: a store's peak, MiB | 557, 534, 542 | 597, 600, 590 |
| `people`: answered a second | 604, 600, 563 | 604, 599, 570 |
| `people`: failed | 0, 0, 5.3% | 0, 0.01, 4.3% |
| `people`: p99, ms | 547, 657, failed | 824, 708, failed |
| `people`: stores' cores | 9.1, 10.5, 11.1 | 9.0, 10.4, 12.0 |
| `people`: query nodes' cores | 2.7, 2.6, 3.2 | 2.6, 2.5, 3.2 |
| `people`: cores taken by the host | 0, 0, 6.1 | 0, 0, 4.4 |

On a quiet host the changes cost no CPU that we can measure, and 7 to 16% more peak memory in a store. The gap in failures did not recur.
With the warm-up counted, each build failed more than the other in one of the two quiet rounds.

## What stays open

- These runs of `people` had 8 days of history and 80 s of warm-up. The first ones had 31 days and 50 s, and were not repeated in that form.
- The p99 of `people` was higher in both quiet rounds, by 51% and 8%. Two rounds cannot tell that from chance, and we took no profile.
- In the overloaded round, the new build stored 393,000 samples a second and its sender fell 14 s behind, against 490,000 and 4 s. A store peaked at 893 MiB, against 552.
  That run was also the only one just after the top of an hour. The cause was not traced.
- One round of `week` and the flagship took the new build 310 s from seeding to clean-up, against 197 to 220 s for the others. Its measured minute was normal, and we do not know which other phase was slow.

## Wrong guesses

We expected pinned reads to cost the stores CPU or to lengthen the tail of `week`. Neither showed.
