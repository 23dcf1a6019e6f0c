# What holds writes up under a flood of reads

This adds to [357](357-hand-writes-off-from-a-starved-query-node.md).

## Problem, and how we knew

On `full`, an incident beside a paused zone left senders 21 s behind ([K15](bug-K15-an-incident-without-a-zone.md)), and nobody had traced why. The target is 10 s.

Six stores hold 12 hours of `medium`, and share two cores. The load is `day` with its incident and a surge, for 30 s, with a zone paused for 25 s. The machine was busy, and its host took up to 1.8 of its cores. No answers were checked.

## What the trace showed

**The stores were not the cause.** With two cores for the query nodes, 900 dashboard queries a second kept the stores' cores full, and their threads waited 3.7 times as long as they ran. A leader still woke within 1.4 ms and applied within 1 ms, on average.
Writes had a p99 of 230 ms, and senders were 1.3 s behind, of which 1 s is their own.

**The query nodes were.** We then gave both of them one core, over 1,600 reads a second, and 200,000 more samples a second. They refused 80 to 90% of the dashboards. The stores' steps stayed under 5 ms, and a batch took 105 to 145 ms.
Writes' handlers had 8% of a node's CPU in the one profile, and a refusal is not much cheaper than an answer: over a third of the time was in `net/http` and the collector.

So admission bounds only the work behind it. Once parsing and refusing fill the cores, the excess waits in Go's run queue. One node had 163, 1,587 and 3,511 runnable goroutines, a second apart. A write waits there at each of its steps.

## Options

One run for each row. *Threads* is how many each node believed that it had, for half a core.

| | Threads | Cores stolen | Senders behind, s | Writes' p99, s | Reads that got 429 | That timed out |
| --- | --- | --- | --- | --- | --- | --- |
| **As it is** | 2 | 0.8 | 3 | 1.6 | 29,929 | 1,270 |
| **As it is** | 5 | 0.1 | 4 | 2.1 | 26,238 | 2,452 |
| **As it is** | 5 | 1.1 | **18** | 10.1 | not kept | not kept |
| Reads give way down to 1/256, not 1/8 | 5 | 0.0 | 4 | 1.7 | 27,181 | 2,339 |
| A turnstile before each read is parsed | 2 | 1.8 | 5 | 2.0 | 455 | 37,653 |
| The same | 5 | 0.3 | 11 | 4.3 | 0 | 38,117 |

## Choice

**Nothing is changed, and K15 stays open.** Senders keep within 10 s for as long as a node can refuse what it is sent. [K60](bug-K60-no-hand-off-with-tenants.md) is mended, so a tenant with limits is no longer bound to such a node.

What is left to try is to refuse at the door, before any parsing, while reads give way and the run queue is long. That would refuse cached panels along with new queries, which promise P34 orders otherwise.

## What failed

The turnstile (the commit "Try a turnstile for reads while they give way to writes") let two reads for each thread through in each pass of the run queue. Too few then reached the lane that refuses, so reads waited until they timed out.
A node held up to 11,000 goroutines, and their mean wait for a core did not fall. We did not trace that; each waiting read has a connection to accept and stacks to scan.

## Wrong guesses

Our first two runs left senders 21 and 29 s behind, and we took that for the fault. But their extra samples began with 400,000 new series. A batch takes 1,000 new series, so batches of 250 ms made that a backlog by itself.
