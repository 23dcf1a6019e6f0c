# What the fixes cost a write

0.2.0 and `8defa89f` ran `BenchmarkFleet` in turn, three times each, on a quiet machine of 32 AMD EPYC cores. These are a leader's nanoseconds for a timely sample, with no HA pair.

| Step | 0.2.0 | With the fixes |
| --- | --- | --- |
| Prepare | 99, 150, 105 | 105, 76, 85 |
| Apply | 136, 153, 150 | 180, 173, 179 |
| Flush | 75, 84, 81 | 72, 66, 67 |

Applying takes about a fifth longer. The likely causes are the look-up for SN4 and the hash of values for K35. They were not timed apart.

`BenchmarkDecode`'s ranges overlap. `BenchmarkFragment` gave no result within the 20 s that it was allowed.

Whole clusters were timed later, and [781](781-what-0.3.0-cost-beside-0.2.0.md) has the figures. A pair's writes take 1.8 times the CPU. The likely cause is the standby's round for proof ([401](401-proof-from-the-series-own-shard.md)); it was not profiled.
The runs were too short for the bytes written to disk, which went from 11 to 38 for each copy of a sample.
