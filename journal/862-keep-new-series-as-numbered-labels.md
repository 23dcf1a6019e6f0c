# Keep new series as rows of numbered labels, and compress their entries

This goes on from [308](308-take-new-series-with-fewer-look-ups.md).

## Problem, and how we knew

The aim was new series twice as fast as 0.3.0. A series cost three stores about 16 µs, and a query node 2.
In a burst of a million, the stores' profile had flushes at 30%, applying at 26%, Raft and sockets at 20%, and the leader's look-ups at 9%.

## Options

| Option | Result |
| --- | --- |
| The recent segment numbers each distinct label, and keeps rows (`84d3f1b8`) | Writing the index fell from 17% of the profile to 9%. Adding a series rose from 8% to 9%. A usual series is charged about 260 bytes, not 670 (est.) |
| A flush in a burst extends no block | Writing blocks fell from 20% to 13% |
| A summary takes a series' key without hashing its labels; a leader searches each segment once | About 3% and 1% (est. from the profile) |
| Compress entries that are mostly labels (`468f5391`) | Stores took 0.96, 0.88 and 0.93, side by side with the build before, with logs in memory. That was with a reused buffer |
| Reuse the buffer that such an entry is decompressed into | Dropped. Any label that a replica kept without a copy would change later, to save about 2% (est.) |
| Send labels at once, with no try by digest | Not built. The try is under 5% of the CPU (est.), and placement and tenants' limits need its answer |
| Flush less often in a burst | Not built. Selections read the recent segment series by series, and a deployment is when people look |

In turn, three times, 480,000 series went to three stores and a query node, which shared three cores with the sender. CPU was counted until 3 s after the last.

| | Series a second | Stores, µs | Query node, µs |
| --- | --- | --- | --- |
| 0.3.0 | 163,000, 153,000, 158,000 | 16.6, 17.6, 16.0 | 1.6, 1.9, 1.7 |
| Now | 205,000, 182,000, 191,000 | 12.2, 12.9, 12.8 | 1.8, 2.1, 1.9 |

**That is 1.2 times as fast, so the aim was missed.** It includes what placement and summaries have added to each new series, and the new head.

## Choice

All four that were built stay. The recent segment's memory now depends on which labels are new, so each series is charged as the next comes. One series' worth can be unreserved.

The profile is now flat: no function has over 3%, but the kernel's waking and its zeroing of pages.

## Wrong guesses

We expected numbered labels to halve the time of adding a series. But each label that is not guessed is three or four misses of the cache, which cost as much as the copy and the hashing that they replace.
