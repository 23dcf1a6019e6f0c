# Run `full` on machines

## The question

The slice meets most rows of the target ([252](252-measure-the-slice-against-the-target.md)), but it hides the tail of 402 stores, and its stores share one pool of cores.
Three changes were made for `full` and have never run there: leaders that wait until they are ready, batches that take turns by leader, and hedging on lag.

1. Do writes keep their time beside `day`, through a cut and its heal?
2. How far are `week`, a cold start and `people` from their rows, and where does the CPU go?

Only the whole set-up of 314 cores has that number of stores with that much data each, so nothing smaller answers this.

## The first run

The build was `e724a04`. The fleet was aged, with 8 days of history and 25 minutes of the short families. The machines were virtual AMD EPYC with AVX-512, joined by tunnels
that use their cores, with round trips from 2 ms. Each row is one run, with all writes and rules and a timeout of 20 s. None of 67 checked answers was wrong.

| Run | Dashboards | Rules' p99 | Writes' p99 | Senders behind | Cores: stores, query nodes |
| --- | --- | --- | --- | --- | --- |
| Writes alone; they caught up at 33 million samples a second | | | | | 51 (from 60 of the stores) |
| `week` from cold, 90 s | 21% failed; still 2% at the end | 3.8 s | 7.5 s | 60 s | 152, 21 |
| `week` straight after, with another seed by mistake and so partly cold, 120 s, a zone's stores cut off for 50 | 2.3% failed | 4.8 s | 5.7 s | 66 s | 127, 21 |
| `week`, warm, no fault, 40 s | p99 306 ms; a new fleet-wide week 1.6 s | 518 ms | 847 ms | 5 s | 121, 22 |
| `day`, 60 s of its incident after 40 s of warm-up, no fault | 64% failed; 26% outside the incident | 4.5 s | 4.9 s | 57 s | 159, 27 |

So the answer to the first question was no, even without a cut, and `people` was not run.

**Our wrong guess was that the slice has the cores of `full`.** It gives a store 0.62 of a fast core. Here the kernel, the tunnels and the host took a third of each machine,
which left a store 0.37 of a slower one. The machines had run queues of about 20. The worst lost 22 to 25% to their hosts, and were full while the median was 15% idle.

- Half of the stores' CPU under a warm `week` went to reads: 236,000 visits to a shard each second, at about 230 µs each. Rules made 70% of those visits.
- Selecting series cost as much as scanning them (15% of the CPU each), since a fleet that churns has new series to match all the time.
- Limiting the reads that a crowded store runs at once ([207](207-run-as-many-reads-as-a-store-gets-cores.md)) did not protect writes. It was mostly off: it began once reads were priced at 10% of the CPU, and they were priced at 4 to 7%.

## What failed first

`scripts/machines.sh` had never run. Each host made its own topology and rewrote the cluster's random name, by a pattern that no longer matched.
With that mended, the new name broke the file's checksum, so every store had to hear from every other ([200](200-ask-recorded-holders-and-three-bystanders.md)).
That made 6,100 connections a machine, and the cluster was not ready after 140 s. With a valid checksum it was ready 3 s after a restart. The script now makes the topology once.

## The second question

Since that run, reads give way to writes on a crowded machine, fragments skip shards, a visit is cheaper, and load moves away from full machines.
Each was measured on a few cores or in a model. Do writes now keep their time on `full`, and how much of the gap is left?

## The second run

The build was `08eec29f`, on other machines of the same kind, with the same fleet. The cold run and `day` had the first run's request seeds.
The runs were not in turn, and each was made once, so small differences mean nothing. [The benchmarks](1070-the-figures-before-0-4-0.md#150-million-series) have the rows.

| | `f3fbc21`, not aged | First run | Second run |
| --- | --- | --- | --- |
| Warm `week` without a fault: p99 of dashboards, rules and writes | | 306, 518, 847 ms | 241, 347, 646 ms |
| Its cores: stores, query nodes | | 121, 22 | 91, 17 |
| Its visits to shards, a second | | 236,000 | 155,000 |
| Warm `week` through a cut: dashboards' p99; senders behind | 330 ms, and 742 once healed; 58 s | not run warm | 375 ms, and 414 once healed; 7 s |
| Cold `week`: failed; senders behind | 8.1%; 72 s | 21%; 60 s | 8.4%; 75 s |
| `day`: failed; uncached answers a second | 42% | 64%; 180 | 15%; 946 |
| `day`: rules' p99; senders behind | 1.2 s; 149 s | 4.5 s; 57 s | 8.4 s; 68 s |

- **Writes keep up beside a warm `week`, through a cut and its heal. Under an overload of reads they still do not,** and rules got worse there. A query node's peak memory under `day` rose from 5.5 to 11.8 GiB.
- In the cold run, every failed write that the senders logged had gone to one query node, which lost 27% of its CPU to its host. Each sender uses all query nodes, so that one held up them all.
  Under `day` the query nodes were only 10 to 32% idle, with run queues of 11 to 17 on 8 cores. So writes may be starved there, and not only on the stores. That is untested.
- The stores' CPU under `day` was 36% scans, 14% preparing them, 8% the Raft loop, 7% applying and 6% flushes and merges. Under a warm `week` it was 12, 9, 13, 13 and 14%.
- In the cluster's first 20 s, one sender stored a third of its rate, with 503s. We did not find why.
