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
| `week` straight after, 120 s, a zone's stores cut off for 50 | 2.3% failed | 4.8 s | 5.7 s | 66 s | 127, 21 |
| `week`, warm, no fault, 40 s | p99 306 ms; a new fleet-wide week 1.6 s | 518 ms | 847 ms | 5 s | 121, 22 |
| `day`, 60 s of its incident after 40 s of warm-up, no fault | 64% failed; 26% outside the incident | 4.5 s | 4.9 s | 57 s | 159, 27 |

So the answer to the first question was no, even without a cut, and `people` was not run.

**Our wrong guess was that the slice has the cores of `full`.** It gives a store 0.62 of a fast core. Here the kernel, the tunnels and the host took a third of each machine,
which left a store 0.37 of a slower one. The machines had run queues of about 20. The worst lost 22 to 25% to their hosts, and were full while the median was 15% idle.

- Half of the stores' CPU under a warm `week` went to reads: 236,000 visits to a shard each second, at about 230 µs each. Rules made 70% of those visits.
- Selecting series cost as much as scanning them (15% of the CPU each), since a fleet that churns has new series to match all the time.
- Limiting the reads that a crowded store runs at once ([207](207-run-as-many-reads-as-a-store-gets-cores.md)) did not protect writes. Seven stores with one read each already fill four cores.

## What failed first

`scripts/machines.sh` had never run. Each host made its own topology and rewrote the cluster's random name, by a pattern that no longer matched.
With that mended, the new name broke the file's checksum, so every store had to hear from every other ([200](200-ask-recorded-holders-and-three-bystanders.md)).
That made 6,100 connections a machine, and the cluster was not ready after 140 s. With a valid checksum it was ready 3 s after a restart. The script now makes the topology once.

## The second question

Since that run, reads give way to writes on a crowded machine, fragments skip shards, a visit is cheaper, and load moves away from full machines.
Each was measured on a few cores or in a model. Do writes now keep their time on `full`, and how much of the gap is left?
