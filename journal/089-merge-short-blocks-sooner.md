# Merge short blocks sooner

Follows [012](012-short-raw-head-and-mapped-index.md) and [070](070-halve-the-slot.md). **It saves a few gigabytes on `standin`, which still does not fit in 128 GiB for long with its folder in memory.**

## Problem, and how we knew

At `b1d192e`, `standin` was seeded as 82 GB, where we had planned for 55. Its folder grew to 99 GB in 15 minutes, its stores took 19 to 40 GiB more, and the machine ran out of memory.

`medium` on 15 stores has the same density. We read every run's header in one of its shards, seeded at 19:30 UTC with `--late-region`. It has 335 million samples in 270 MB, so 1 MB here is 0.3 GB in `standin`.

| File | MB | Bytes a sample |
| --- | --- | --- |
| The blocks of past days | 194 | 0.68 |
| Today's first block, of 19 hours | 38 | 0.89 |
| Young blocks of 18, 9 and 4.5 minutes | 13, 8 and 8 | 2.7, 3.8 and 7.3 |
| Index segments, and spans | 8 and 1 | |

| Family | MB of blocks | Bytes a sample, without the blocks' tables |
| --- | --- | --- |
| `http_requests_total` | 146 | 0.54 |
| `app_metric_*`, one hour | 32 | 2.8; a whole day's chunks take 1.5 |
| `http_request_duration_seconds_bucket` and `_count` | 34 | 0.84 and 0.97 |
| `_sum`, and container CPU | 30 | 5.7 and 4.2 |
| `shipment_events_total`, one hour | 7 | 1.5; a whole day's chunks take 0.6 |
| Native histograms | 7 | 30 |
| The rest | 6 | |

By part, 179 MB are planes, 38 lateness, 16 headers, 14 anchors, 8 the blocks' tables, and 7 native histograms. So the 7-day families alone take 65 GB in `standin`, and nearly all of that is the randomness of their values and times.
What can be cut is in young blocks. There a series takes about 130 bytes whether it has 18 samples or 64: 24 of tables, 45 of header, and one whole frame.

Under `fanout-lab write --late-region`, counting each inode once, the folder grew by 1,019 MB in 12 minutes, which is 20 GB in `standin`. Only today was seeded for this, since past days are never rewritten.

| What grew | MB | Why |
| --- | --- | --- |
| Blocks | 553 | Each replica flushes at its own times, and merges the seeded young blocks with its own. Nearly none was shared after 12 minutes |
| Logs | 426 | They level off at 24 to 29 MB a store after 5 minutes: 7 bytes a sample since the oldest checkpoint, in segments of 16 MiB |
| Spans and index | 40 | Each replica rewrites its spans. The large segment stayed shared |

A store's anonymous memory was 47 MiB under writes, over half of it slots. It was 70 MiB, and 93 at most, under 300 dashboard queries and 417 rules a second; the live heap was then about 22 MB. We did not reproduce the 184 MiB of an overloaded store.

## Options

A block was rewritten once the samples after it were four fifths of its own. The options merge sooner while the result has few samples for each series. Disk and writing are from
`go test ./internal/storage/samples -run - -bench 'Write$' -benchtime 3x`, three hours of one shard. Reading is `BenchmarkNewest`'s loop, averaged over the layouts after 19 flushes in a row, with the three shards timed in turn.
The machine had three times more work than cores. Only the chosen row was committed.

| Merge sooner up to | Mean disk, bytes a series | Rewritten, bytes a sample | Compaction, ns a sample | Ends of the last 5 and 10 minutes, ns a series |
| --- | --- | --- | --- | --- |
| Never | 749 | 6.2 | 138 | 122 and 154 |
| 64 samples a series | 719 | 7.4 | 149 | 117 and 143 |
| **128 samples a series** (`a98c9c0`) | 676 | 9.1 | 181 | 128 and 144 |

## Choice

While a block and its successors have at most 128 samples for each of its series, they are merged once the successors have a seventh of its samples. That seventh keeps a trickle from rewriting a block of a million sparse series.
It saves 5 MB a replica on average, an estimated 4.4 GB in `standin`, and changes no format. It costs half as much rewriting again in a day's first hours: an estimated 0.2 MB a second on a store of a million series, and 0.2 cores in `standin`.

The cluster above, seeded again, began at 1,087 MB for 1,159 and had 1,990 for 2,178 after 12 minutes; that is one run each, at different points of the cycle of merges. With both layouts of `BenchmarkFragment` timed in turn
in one process, its ten wide cases up to `wide_1_ratio` went from a third less CPU to 4% more, and `wide_1` stayed at 211 ns a series. Run as two processes on that machine, the same cases differed by up to 44% either way.

## What is left

These are estimates for `standin`. After 12 minutes of writes it has a folder of 101 GB, and stores of 22 GB if they are not overloaded, out of 134 GB. Writes then add about 0.3 GB a minute, and a paused zone 1.1 GB a minute of logs.
When today's largest block is merged, each replica gets its own copy, which adds up to 23 GB within minutes. In the shard above that was due after about 100 minutes, but it depends on the time of day.

| Not built | Would save | What it takes |
| --- | --- | --- |
| Keep only the past days' blocks in memory, behind symbolic links, and the folders on a disk | Leaves 58 GB pinned; the rest, 25 GB and growing, is page cache that is mostly cold | No code. Linked blocks passed `fanout-lab check` on `small`. Every `fsync` then reaches the disk |
| Only `raft/log` and `raft/archive` on a disk | 8 GB, and a paused zone's logs | Untried |
| A header of 25 bytes for short runs, and entries of 12 bytes for 16 | 3 GB | A new format, and a branch where [061](061-locate-then-fetch.md) removed them |
| Planes of a run's last frame cut to its length | 3 GB | A new format, and a second case in three assembly kernels |
| Log segments of 4 MiB | 2 GB | `keptSegments` and `mostSegments` count segments, and the simulation is scaled by them |
| Take each frame's least difference off the others | 2 GB, less its own space: planes of requests would go from 0.362 to 0.344 bytes a sample, and of buckets from 0.686 to 0.625 | A new format |
| `GOGC=50` on stores | 3 GB | Twice the collections, on a machine that is short of CPU too |

No change of format that we found closes the gap, so the first row is the one to try. One more thing concerns real stores, by arithmetic alone: a million series write 28 MB of log a minute, so the log's 64 MiB
ask for a checkpoint before the slots are full. That limit should grow with the head's memory.

## What failed

Reading runs of two frames in place, as `Ends` does for one frame, gained 2% on the newest step, and was dropped.

## Wrong guesses

- We suspected index merges of breaking the links. They added 7 MB of the 1,019.
- We blamed the fixed headers for the young blocks. The unused part of the frame is about as large.
