# Windows at full size

## The question

At full size a small job of 0.3.0 waited for a batch and for the last of 134 stores ([780](780-where-the-time-goes-at-full-size.md)). Do windows and skipping end that, and what is then the slowest part?
On one machine, 300 stores lack the cores for the load, so that run shows only an overload. The set-up is the smallest that holds `full`.

## The runs

One cluster ran all three, set up as in 780 but seeded with `--placement auto`. The build was `7d0621a2`, which has windows, skipping, the new heads and decoder, and the quick take-over.
The fullest store had 1.11 times the mean of active series. Of 48 checked answers none was wrong. No run was repeated with 0.3.0 on these hosts, so **latencies cannot be compared**; cores and calls can, roughly.

| | 0.3.0, `week` (780) | `week` | `week` again, warm | `day` in its incident |
| --- | --- | --- | --- | --- |
| Warm-up, measured, cut; s | 150, 300, 160 | 150, 300, 160 | 60, 110, 70 | 70, 120, 50 |
| Dashboards' p99 in the cut | 522 ms | **8.9 s** | 441 ms | 1.8 s |
| As the zone returns | 231 ms | 456 ms | 388 ms | 2.1 s |
| Dashboards' queries that failed | 0 | **86** | 0 | 0 |
| Rules in the cut: median, p99 | 47, 684 ms | 35 ms, 7.8 s | 18, 461 ms | not kept, 1.4 s |
| Writes' p99; senders behind | 1.1 s; 11 s | 3.7 s; **48 s** | 0.7 s; 4 s | 2.1 s; 14 s |
| Shards asked first, thousands a second | 164 | 15 | 15 | not kept |
| Cores: stores, query nodes | 63, 12.9 | 48, 11.7 | 49, 11.0 | 66, 14.9 |
| The generator sent late, p99 | 11 ms | 203 ms | 46 ms | 225 ms |

| Percent of the cores in the cut: programs, kernel, taken by the host, idle | `week` | `week` again | `day` |
| --- | --- | --- | --- |
| The stores' 40 machines | 15, 14, 13, 58 | 15, 13, 10, 62 | 26, 15, 7, 53 |
| The 4 query nodes | 26, 15, 18, 41 | 26, 14, 12, 49 | 33, 18, 9, 40 |
| The most that a host took from one query node | **51** | 28 | 24 |

## Where the CPU goes

These are profiles of 20 s of the first `week`'s cut, of two query nodes and 24 stores. No table of single calls was made.

| Query nodes | Percent | Stores | Percent |
| --- | --- | --- | --- |
| Taking writes | 59 | Reads | 28 |
| of which decoding and digests | 46 | Raft's loop, with its syncs | 22 |
| of which guessing places | 1.4 | Applying | 13 |
| Sending batches | 9 | Taking batches | 5 |
| Reads, with refreshes | 6 | Go's scheduler | 10 |

## What follows

- **Small reads no longer cost much.** They ask an eleventh of the shards that they did, and a rule's median fell from 47 ms to 18 in the calmer run. `day` was answered whole, at 1,800 a second, on half-idle machines.
- **One starved query node sets the p99.** When the cut began, the host took half of one query node's cores, and went on so for over a minute. That node stayed ready and handed writes off, but its memory rose to 8 GiB, and reads waited up to 20 s where they should get 429.
  The requests that the report shows as failed were that node's. Cached panels were as slow as any. This is [K15](bug-K15-an-incident-without-a-zone.md), as traced in [853](853-what-holds-writes-up-under-a-flood-of-reads.md), and it is the next thing to mend.
- **Two thirds of a query node's CPU is writes.** So dashboards wait for a core behind decoding.
- **The first 10 s of a cut** have a p99 of 1.8 s, while the balancer waits for the silent query nodes. In the second run they are a seventh of the cut. Its other spans of 10 s had 81 to 457 ms.
- **Cold query nodes pay for windows.** Each had to locate about 50 million series, nearly all in its first minutes, with the senders two minutes behind. In that time the warm-up got 834 replies of 503. The one that the report shows came from the same node, which the host starved then too.
  Later five nodes located at most 2,200 series a second. One that had been cut off located 25,000, which was not traced. Restarting query nodes under the full load was not run.

## Wrong guesses

We expected the p99 to fall with the calls. But 94% of the dashboards' queries ask no store, so placement could help them only by leaving the query nodes more room, and it left them a tenth more.

## The default stays `hash`

[932](932-make-windows-the-default.md) has since changed it.

Windows are the better design on [300 stores of one machine](1070-the-figures-before-0-4-0.md#with-windows-on-300-stores), and [an audit](895-audit-windows-on-machines.md) found no wrong answer with them. Two checks are missing: the whole fault suite with windows, and query nodes that restart under the full load.

On that one machine `day` still fails 61 to 68% of its queries, where a throw-away probe with fixed windows had failed 4 to 16%. Its writes wait twice as long as in 0.3.0. We have not traced why.
One profile, of the earlier `933d6778`, had 70% of the stores' CPU in scans, and 40% in finding the ends of windows. Senders were behind from the first 10 s. Our guess is that their late samples then outdate the cached steps of wide panels, which fills the cores further. [920](920-why-day-fails-on-300-stores.md) found other causes.
