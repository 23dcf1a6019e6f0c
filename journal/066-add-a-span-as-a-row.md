# 066. Keep the buckets of a sum side by side, and add a span as a row of floats

## Problem, and how we knew

An exact sum of histograms ([005](005-sum-exactly.md)) found each bucket's slot in a sorted list, added it alone, and sent it with a key and
framing of its own. Once a rate took a few hundred nanoseconds for all its 40 buckets, that would have been most of a query. We knew from the code, and did not measure it.

## Options

| Option | Result |
| --- | --- |
| Each cell has stretches of buckets with neighbouring slots, and a span goes through the vector code for rows (`956c83d`) | the choice |
| Send them as floats' partials are sent, in runs between zeros (`956c83d`) | zeros fall at random among the low parts, and merging the short runs was 22% of a query node's profile; removed in `9c62e5c` |
| Send every slot, with the low parts as float32 wherever that is exact (`9c62e5c`) | the choice: about 640 bytes a cell |
| One matrix of steps by buckets for each group | not built: a group whose series lived for an hour would pay for the whole range |

## Choice

Stretches are whole groups of eight buckets, and a new cell starts with the stretches that the last one needed, so few cells ever grow.
Which slots a cell has depends on the order of series, but an empty slot never reaches a result.

What remains is memory. `sum by (region)` of 200 series over 721 steps has 8,652 cells of about a kilobyte on each store that scans, and sends 11 MB. It takes
a fifth of the CPU of Prometheus's engine, where the same sums at a step of 10 minutes take a seventeenth. Fetching the next steps' cells ahead took the stores from
162 to 138 ms of user time for it, in one pair of runs on a busy machine. Visiting a store's series group by group would keep each group in the processor's cache; that was not tried.

A bucket with the bits of a stale marker would be skipped as an absent value, so a write turns it into an ordinary NaN.
