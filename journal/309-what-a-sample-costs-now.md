# What a sample costs now

This follows [240](240-what-a-sample-still-costs.md), after entries 305 to 308.

## The aim and the result

`scripts/write-cost.sh` at `4fa743e7`. All eight runs were side by side, each on four cores of its own, on an AMD EPYC without AVX-512. The host kept those cores waiting for a fifth of the time that they ran. No answers were checked.

| | Aim | Fanout, three copies | `f3fbc21` | Debian's VictoriaMetrics, one copy |
| --- | --- | --- | --- | --- |
| CPU for a sample, µs | 1.5 | **3.91, 3.88, 3.85** | 6.17, 6.15, 6.33 | 3.91, 4.04 |
| Bytes to disk, each copy | 15 | 13.3, 13.0, 13.0 | 71, 69, 74 | 25, 27 |
| New series a second | 4 times | **59,000, 59,300, 59,800** | 22,900, 23,400, 23,500 | 32,300, 32,700 |
| A store's anonymous memory, MiB | no more | **252, 244, 247** | 226, 234, 227 | 676, 675 |

CPU, new series (2.6 times) and memory miss. The bytes leave out the long merges of later hours. This is `medium`, and not `slice`.

## What stands in the way

This is `perf` over 30 s of `medium` at `2ab830a4`, on an overloaded machine, in ns a sample. It has a third of a cycle's flushes or less. The roofline is still about 500.

| Part | Three stores | Query node |
| --- | --- | --- |
| Decompressing and parsing | | 620 |
| Digests and encoding | | 340 |
| The leader's look-ups, before [307](307-remember-what-the-last-scrape-showed.md)'s guess | 250 | |
| Applying | 900 | |
| Flushes | 220 | |
| Raft's loop, with its syncs | 680 | |
| Sockets, polls, waking threads, the collector | 1,080 | 690 |

The last two rows are half, and do not grow with the samples: four processes that are mostly asleep pay for each waking. Go's monitor thread alone takes 300.
The other rows are over the aim by themselves. An append waits for its slot, which lies in the order of reads and not of scrapes, and then makes four atomic stores.

Not built: two SHA-256 at once on processors without AVX-512 (130 ns, est.), and comparing a series' labels with the last one's in a single pass (100 ns, est.).

## Other findings

- **A runaway job does not delay rules.** N4's script still reports a rule 37 s behind with default flags. Without any flood it reports 35 s: the offset of 30 s, and the interval.
- **The fault `real-backlog`** has 375,000 series in each shard, and a zone that misses six scrapes of them. In one run, before these changes, every promise held, and the slowest write took 1.5 s. It is too heavy for CI, and has no planted flaw.

## Not shown

- `slice` with four cores for each zone, under an overload of reads, with a zone paused for five minutes. `scripts/measure.sh` now takes the three lists of cores.
- TX5 stays open, as [198](198-keep-syncs-on-the-event-loop-for-now.md) left it.
- Nothing but chance keeps the flushes of a shard's three replicas apart.
