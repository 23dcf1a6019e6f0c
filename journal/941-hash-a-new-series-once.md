# Hash a new series' labels once on each node

This goes on from [862](862-keep-new-series-as-numbered-labels.md).

## Problem, and how we knew

New series came 1.4 times as fast as in 0.3.0, and the aim was twice. In a burst's profile, a query node spent 19% in `route.Permit`, which hashed labels that the decoder had hashed.
With windows, every replica hashed them again, and the leader once more, for 5% of the stores' time. Sorting a flush's new pairs took 3%.

## Changes

The gains are shares of those profiles. They were not timed apart.

| Change | Gain |
| --- | --- |
| A request keeps each series' hash, for 8 bytes | About a tenth of a query node |
| A `KeyPlacer` hashes only the labels in which a key differs from the one before | Up to 5% of the stores, with windows |
| New pairs are sorted name by name, by eight bytes of the value that follow what all share | Up to 3% |
| An entry tells the summary of a key once for each run of series | 1% |

A million series went to three stores on three busy cores, three times in turn. They came at 138,000, 178,000 and 141,000 a second, and 0.3.0's at 104,000, 118,000 and 116,000.
Each took 14 to 16 µs, against 22 to 23. **The aim was missed,** and the gain over the build before is lost in the noise.

## What is left

Of the stores' time, flushes take 25%, numbering labels 8% and the leader's two searches for each digest 10%. The first touch of fresh memory is another 6%, and a fifth of the query node's time.
With windows on six stores, a quarter of `slice` came at 78,000 series a second beside 0.3.0's 136,000, in one run before the last three changes. The cause was not traced.

## The fault `series-burst` on four cores

CI gives this fault 14 cores. On four, shared with other work, it broke the promise of availability in all five runs with these changes and those of [940](940-wake-less-for-each-write.md), and in one of three without them.
Two of the five left some changes out: the timer slack, or else the sorting, the summary's runs and the huge pages' runs. So no one change was found to cause it.
In every run, small queries waited 9 s or more behind the look-ups of two million series, and they time out at 10 s. No sample was lost, and no answer was wrong. Why they wait so long was not traced.
