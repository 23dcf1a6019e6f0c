# Take turns at a query node's cores

This adds to [357](357-hand-writes-off-from-a-starved-query-node.md) and [853](853-what-holds-writes-up-under-a-flood-of-reads.md).

## Problem, and how we knew

[At full size](890-windows-at-full-size.md) one query node lost half of its cores. Its memory rose to 8 GiB, and cached panels waited up to 20 s. Two thirds of its CPU was decoding writes, all at once.
The reverse showed in the fault `pause-query`, with the race detector: a node woke to hundreds of reads, most of whose clients had left, and its writes took 5.5 s.

Both are Go's run queue, which has no priorities. In a trace of the second case, on three busy cores, 100 to 315 goroutines were runnable, and a timer of 100 ms took up to 330. A write passes through that queue dozens of times.
Another 500 goroutines waited for three mutexes that are held for a microsecond: once the queue is long, each hand-over of a mutex waits in it too.

## Choice

Keep that queue short from both sides, and let the excess wait where it holds little.

- **Writes take turns at decoding.** The wait for a turn counts as a wait for a core when a node compares itself with its peers. It does not count for giving way, since reads are not its cause.
- **A node hands off until it is full,** and no longer only until it is crowded. A starved node became crowded because it was slow, and then stopped shedding. We found that by reading, and did not measure it apart.
- **All queries and look-ups wait to begin,** not only range queries. The lane of range queries narrows by the length of the run queue, and both do at once after a pause. Before, only slow writes of over 4 KiB did that.
- **A range query that has been asked before begins first.** That lane used to refuse cached panels like any others.
- **After a pause, the pile goes last.** In their order of arrival, the reads that came after it waited 8 to 10 s too, and 39 timed out. With the pile last, none did on that node, in one run each on three busy cores.
- **A read whose client has left is dropped** by the state of its socket, as a write already was.

Two query nodes have two threads each. One shares its two cores with four busy loops; the other shares two with three stores and the generator. They get 70 writes a second, of 1,500 series with long labels, and 100 cached panels.
The builds ran in turn for 15 s each. The machine was busy, and its host took a fifth of it. No answers were checked.

| | Panels' p99 in the first 5 s, ms | After that | Writes' p99, ms | The slow node's peak, MB |
| --- | --- | --- | --- | --- |
| Before | 1,100; 1,822 | 653; 754 | 1,653; 2,758 | 926; 1,056 |
| **Turns for writes** | 159; 106 | 174; 133 | 816; 665 | 736; 669 |

**It costs** a timer for each write, and a system call for each read. A write may wait 100 ms longer while a core stands idle for reads.

With all of it, `pause-query` had a slowest write of 647 ms on four cores, with the race detector. On two cores that other work shared, it still failed twice. There the node got a third of a core, and the backlog lasted 45 s.

## What failed

At first the lane of instant queries narrowed with the run queue too. On 60 stores that starved their query nodes, 40 to 56% of the rules were then refused, where they had been answered in 6 s. Now 3 of 1,400 failed.

At full size, hosts once took 40 to 59% of all four query nodes that were left. Those went on handing off to whichever was least starved, and 10,758 of 51,713 such requests were taken back.
Passing them on took 7% of the nodes' CPU. So a starved node is no longer chosen as a helper, and one whose queue of turns is 500 ms long declines at once. That has been run only in tests.

## Not built

Leaving the balancer while starved. The other nodes would get its reads as well as its writes, and it would look well as soon as it had none.
A node that is stopped for longer than a panel may take, again and again, therefore still sets the p99.

A quicker lab balancer. A cut's first seconds have a p99 of 1.8 s since it needs two checks of 1 s to drop a silent query node, and no other node knows of the requests that wait there. That is already quicker than the chart's own probe.

A 503 before the body is read. A body that waits holds a tenth of what it will when decoded, and a refusal would hold the seal back and have the sender send it again.

## What is left of the pause

On `f75f8b1c`, `pause-query` with the race detector passed seven runs of seven on four cores, which is what CI gives it. The slowest write took 0.6 to 2.3 s, against a limit of 5.
Its one run on three cores failed as before, with writes of 5.3 to 5.6 s. They ended only when the pile of reads did, though no batch that was logged as slow took over 0.9 s then. So they waited on the query node, and we have not found where.
