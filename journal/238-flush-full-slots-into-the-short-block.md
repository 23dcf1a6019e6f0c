# Flush full slots, into the day's short block, at a quarter of a core

## Problem

A replica wrote 47 to 53 bytes to disk for each sample, and kept about one. Flushes and merges were a quarter of a store's CPU, and ran flat out.

A flush costs by its series: about 120 bytes and 1.5 µs for each, however few samples it has. The log of 64 MiB forced one every 135 s, when slots were half full.
It did so on all three replicas at once, since they have the same log. Compaction then read the new block back, and merged it with the one before.

## Changes

`BenchmarkWrite` writes three hours of 67,000 series, with full slots. The rows add up, and each is one run, per sample:

| Change | Flush, ns | Merge, ns | Append, ns | Bytes of blocks and spans |
| --- | --- | --- | --- | --- |
| None | 92 | 181 | 279 | 17.9 |
| A merge finds each series once, and not through the directory; the directory is sorted by radix | 86 | 167 | 270 | 17.9 |
| The encoder scales values once, and transposes only a frame's real differences | 85 | 152 | 306 | 17.9 |
| A flush extends the short block, with its tables in memory if the heads' share has room | 256 | 27 | 252 | 12.6 |
| Slots in huge pages | 226 | 29 | 215 | 12.6 |
| Chunks are decoded before the head's samples | not timed alone | |  | 12.6 |

In the cluster, huge pages took the prefetch of a slot from 58 ns to 16 ns. The log now has an eighth of `--memory-limit`, from 64 to 256 MiB, so
a flush comes every 260 s. That alone halves every figure above but the append, and was not timed by itself. All together took a replica from 50 bytes to 20.

**Spans.** Each flush wrote 20 bytes for every stored series. Pages that have had no write now go to a second file, which checkpoints share. It is written
again once the idle pages outside it have cost twice its size. With 4.7 stored series for each live one, that saves 4 bytes a sample (est.). With 13 months
of them it saves 45 (est.). The measured fleet has no ended series.

**Pacing.** If a head has lived 30 s, its flush and the merges of blocks after it work for 2 ms and rest for 6. Whoever has to wait for the flush ends that. Files are handed
to the disk 4 MiB at a time. Each replica's first head has a random fill, and with the longer log that phase now lasts, so replicas flush and merge at different times.
Merges of the index are not paced. The effect on latency was not measured.

## What it costs

- A restart replays up to twice as many samples, and the log takes up to four times the disk.
- A flush takes longer, so its head's memory is held for seconds, not for a fraction of one.
- A flush and a merge may want the same block, so each first claims its inputs.

Readers meet no more blocks than before. Merging four blocks at a time, not two, would save about 3 bytes a sample (est.), but would add a block or two to every read of hours. It was not built.

## Wrong guesses

Extending the block was at first no faster than the two steps that it replaced. The reader put a chunk's samples after the head's, and then sorted them all.
