# Measure the slice again

Tenants, splits and the work on scans, rules and writes had not been measured together on `slice` with the flags of [252](252-measure-the-slice-against-the-target.md).
We planned three pairs of `e724a04` and `08eec29` for each mix, and had time for the runs below. **Single runs prove no gain.** None was repeated or left out.

Times are in ms. [The benchmarks](1070-the-figures-before-0-4-0.md#dashboards-on-75-million-series) have the commands. Run 3 was meant for the new build, and got the old one by a slip in our script.
Run 5 then gave its seed to the new build, on another machine of the same kind.

| Run | Seed | p50 | p99 | Worst 10 s | 429s; timeouts | Rules | Writes | Reached stores | Hedges | Stolen cores | Checked; wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cold `week`, old | 30834 | 4 | 8,464 | failed | 95; 8 | 347 | 478 | 14% | 3.4% | 1.3 | 61; 0 |
| 2 cold `week`, new | 30834 | 3 | 1,073 | 6,062 | none | 48 | 241 | 15% | 1.7% | 0.9 | 61; 0 |
| 3 `day`, old | 27193 | 13 | 2,364 | 4,895 | none | 343 | 352 | 34% | 5.5% | 0.1 | 63; 0 |
| 4 `people`, new | 17442 | 8 | 221 | 335 | none | 35 | 269 | 49% | 1.7% | 0 | 69; 0 |
| 5 `day`, new | 27193 | 8 | 391 | 507 | none | 233 | 421 | 26% | 2.2% | 0 | 63; 0 |

| Run | Dashboards' p99 by 10 s, warm-up included (a percentage is the share that failed) |
| --- | --- |
| 1 | 1% 9234 223 76 67 149 42 28 33 28 23 26 |
| 2 | 6062 105 68 57 38 30 20 20 27 25 22 17 |
| 3 | 3272 528 1003 141 66 97 1916 4892 1894 442 307 269 |
| 4 | 769 2261 479 607 302 508 321 178 262 205 182 119 |
| 5 | 3146 708 745 100 80 66 153 439 506 222 482 108 |

## What they show

- Nothing suggests that a warm `week` without tenants got slower. Its second minute had p99s of 17 to 27 ms, against 23 to 42. The code for tenants was not timed by itself.
- The cold start met its row. But run 1 was the first on its machine and lost more to the host, and 252 saw one build take from 4 to 22 s.
- A new fleet-wide week still misses 500 ms, at 716 with the cold start included.
- `people` is within the range of 252, with 6.9 cores of stores against 7.6 to 8.1. Its slowest class took 691 ms, against 281 to 444 on other seeds.
- **Writes got slower on a cluster with room:** a p99 of 241 and 269 ms, against 80 to 134 in the quiet runs of those mixes in 252. Senders were 2 s behind, and not 1.
  That fits the hold of up to 200 ms in [306](306-commit-a-round-together.md), which we did not switch off to check.
- The old build's `day` was far worse than the 252 to 365 ms of 252, on nearly the same code. So three seeds had not shown that mix's range.
- **The new build still misses `day`,** at 391 ms. Its stores took 7.5 cores against 10.6, but its writes were slower, and a query node peaked at 4,262 MiB against 3,833.
