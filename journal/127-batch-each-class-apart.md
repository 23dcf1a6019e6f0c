# Batch each class apart, and let a fragment follow its twin

## Problem, and how we knew

Once the cache is warm, the p99 of `week` is set by the one request in twenty that is new or unaligned. On one machine their median was over 80 ms, of which the scan
explains about ten. All fragments left in the same batches, and 417 rules a second had pushed the gap between those to its limit of 40 ms.

Also, uncached `histogram_sum(x) / histogram_count(x)` took 1.5 to 1.7 times the CPU that it took at `4b2dc28`. Its two fragments read the same rows. But only fragments that *waited* together
were grouped, so on an idle node the first left alone, and the second took the next zone.

## Options

`scripts/measure.sh one-machine --cold --duration 210s --fault pause-zone --fault-at 150s --heal-at 190s`, in turn, with one seed for each pair. Times are in ms.

| | New queries: p50 | Dashboards' p99: zone paused | Healed | Cores of stores, and of query nodes, cold start included |
| --- | --- | --- | --- | --- |
| One series of batches (`80b9654`) | 89, 81 | 95, 113 | 86, 151 | 19.7, 19.6; 3.1, 3.0 |
| One for each class | 47, 46 | 98, 69 | 66, 66 | 20.5, 20.4; 3.4, 3.2 |

Under `day` at 300 from cold, which fills the machine, the two did not differ beyond the noise: 6.1% and 5.5% were refused, and the rules' p99 was 757 and 982 ms.

## Choice

Each class has its own batches, and the gap follows from that class's own rate. It costs about one core in 23.

A fragment may join a group for 20 ms after that has left. On 12 hours of `kinds`, the ratio above then took 0.83 of the CPU and 0.65 of the wall time (one run of nine queries each).

## What failed

The first comparison, an hour earlier, showed nothing. The stores were still saturated, and each run drew its own catalog: p99 ranged from 248 ms to failure for one build. Give both sides one seed.
