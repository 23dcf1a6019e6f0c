# Pack 64 samples into the head, in the memory of 18

This replaces the slot of [070](070-halve-the-slot.md), and lengthens the log of [238](238-flush-full-slots-into-the-short-block.md).

## Problem, and how we knew

A flush costs about 2 µs for each series, however few samples it has, and a head was cut after 18. Over a simulated day, flushes took more than merges and cells together. Nearly every read of `[5m]` also opened a block.
But 64 samples in the old slots would take 585 bytes a series, not 138.

## Options

| Option | Bytes a series | Why not |
| --- | --- | --- |
| Encode each full slot as a chunk | 400 (est.) | A run has a header of 45 bytes, and planes of 64 bits however few samples |
| A second, packed head behind the first | 300 (est.) | The raw head stays as large as it was |
| A stream of varints | 180 (est.) | Each read decodes from the start, and real numbers need a chain of lines |
| One region a series, sized by the last head | 190, and twice that during a flush (est.) | One late scrape makes the guess wrong |
| **A slot of 32 bytes, and columns of one width that are made when first needed** | 145 | |

`BenchmarkDay` writes 26 hours of 7,500 series of `full`. These are three runs of each build, at once, on shared cores. The new build also has [the quicker encoder](872-encode-faster-and-keep-merging-in-twos.md); without it, and before the day's last merge, flushes took 31 ns beside 96.

| | Old | New |
| --- | --- | --- |
| Scrapes to a flush | 18 | 64 |
| Flushes, ns a sample | 112, 115, 109 | 31, 30, 27 |
| Merges and cells | 93, 91, 77 | 57, 57, 55 |
| Bytes written, besides the log | 19.3 | 10.1 |
| Slots and columns, bytes a series | 138 | 145 |
| `rate(m[5m])` at an instant, ns a series | 319, 316, 333 | 237, 224, 208 |
| With `[15m]` | 360, 364, 379 | 367, 342, 323 |
| Four steps, as in a refresh | 416, 416, 430 | 373, 342, 327 |
| The last hour | 1,335, 1,346, 1,349 | **1,617, 1,496, 1,389** |
| Six hours | 2,509, 2,552, 2,570 | 2,852, 2,695, 2,508 |
| A day | 2,875, 2,876, 2,825 | 3,234, 2,998, 2,779 |

Two clusters of three stores then ran side by side for 12 minutes, with 1.07 million series of `slice` each, once. The new one lacked the quicker encoder, and had other changes to the leader's look-ups.

| | Old | New |
| --- | --- | --- |
| All CPU of the stores, ns a sample | 2,296 | 1,634 |
| A store's anonymous memory, mean and most, MiB | 343, 394 | 336, 354 |
| Its log, at most, MiB | 90 | 227 |
| From `SIGKILL` to ready, two stores, s | 1.8, 2.1 | 4.9, 2.2 |
| From an empty disk to ready, s | 7.3 | 11.6 |

## Choice

A column holds changes in 1, 2 or 4 bytes, or whole floats. A constant has none, and nor do regular times. A column that proves too narrow is copied to a wider one, and readers of the old one are not disturbed.
The series of a target share a column of times, for as long as they agree. A stale marker begins a new slot, so a deployment does not make every ending series raw.

Columns are made for the head's whole capacity, so that capacity is chosen at each cut from what the last head needed. A fleet of only real numbers keeps heads of 18, in 192 bytes where it took 256. A new head begins with slots alone, so a flush no longer doubles a shard's memory.

The scrub and a day's last merge are timed by flushes, so a long one counts as up to four.

## What it costs

- **The last hour reads about 6% slower,** measured against the day's read in the same run. It has 32 samples from the head on average, not 9, and those are not decoded by vector code.
- **The log holds 16 minutes,** so it may be 2.5 times as long: five sixteenths of `--memory-limit`, up to 1 GiB. Its segments may have more records in proportion.
- **A restart applies up to 3.5 times as many samples,** each in under half the time. So does a replica that has been sent a snapshot.
- A flush takes as long as before, about 2 µs a series, so splits and backups wait no longer.

## Wrong guesses

- The first reader prefetched a column eight series ahead, and added its items up in a loop. A window that met both the head and a block then took 1.8 times as long as before. Loading a batch's columns together, and adding by words, made that 1.2 at the worst phase.
- A strip took the head's samples one by one, which nobody had noticed with nine. The last hour read 16% slower until it took them in pieces.
- The first version of the benchmark took `rate` of gauges too. Their resets were most of its time, and hid that loss.
