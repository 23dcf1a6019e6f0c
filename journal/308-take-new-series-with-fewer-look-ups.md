# Take new series with fewer look-ups, and give their memory back

## Problem, and how we knew

A million new series took 35 µs each, on all nodes together. Look-ups were 17% of the stores' profile: a miss is verified in every segment, and a series had five misses.
Building and merging the index was 25%. A minute after the burst, a store held 389 to 437 MiB, against 237 at `f3fbc21`.

## Changes

- A miss of a digest is not verified, since a wrong one only has the labels sent.
- A replica searches only the series that are newer than what the entry's author knew. The author has verified the rest.
- A flush keeps the digests that it has, and takes the pairs that repeat from the series before. New digests lie in a table of their own, which is prefetched.
- Compaction waits up to 15 s for a burst to end. Merges of the index are now paced, also after a burst, and up to three jobs of a store share the quarter of a core. The effect on latency was not measured.

In `BenchmarkFleet`, over six noisy runs, the median for a new series went from 3.4 to 1.4 µs in applying, and from 3.5 to 1.9 µs on the leader. The flush stayed at about 3.5 µs. The changes were not timed apart.
[309](309-what-a-sample-costs-now.md) has the whole.

## The memory

[239](239-wait-for-a-burst-of-new-series.md) had not found the cause. A flush cut the list of heads by slicing, so the array kept the last head, with all its labels.
And samples make so little garbage that the next collection can be minutes away. The list is now cleared, and a store returns its free memory after a burst's merges.
Five minutes later it holds 244 to 252 MiB, against 226 to 234 at `f3fbc21`.

## What remains

Flushes are 36% of a burst, and half of that writes blocks with one sample of each series. Applying is 25%, the leader's look-ups 12% and Raft 11%.
