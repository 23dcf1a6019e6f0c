# Hand writes off from a query node that is short of cores

## Problem, and how we knew

On `full`, senders fell 70 s behind under an overload of reads ([260](260-run-full-on-machines.md)). We had twice made reads give way on the stores, and it had not helped.
That run's metrics, read node by node, show one query node behind each miss. All six use the same stores, so the stores can be no slower than the best of them.

| Run | The slow node | The others |
| --- | --- | --- |
| `day` | A mean of 3.4 s. It was 8% idle, with 21,000 goroutines | From 0.43 s |
| Cold `week` | 1,274 of the 1,305 failed writes. Its host took up to 39% of its CPU | |
| Warm `week` | The same node: 15% of its writes took over 500 ms | 1 to 3% |
| The heal | The same node was 7% idle in just those seconds, and lost 28 to 41% | 30% idle or more |
| The first 20 s | All 638 failed writes, after 14 s on average. It spent 60 to 70% of its time in the kernel | None failed |

The senders have 1,500 requests in flight, must make 1,500 a second, and use the nodes in turn. So they keep up only while the mean over all nodes is under 1 s, and one node at 4 s breaks that.
The slow node then holds most of the requests, which makes it slower. Each of them found no lists to reuse, and grew its own through 10 MB of fresh memory: 15% of that node's CPU under `day`.
Such faults are the likely cause of the kernel's time in the first 20 s, of which we have no profile.

Go's run queue has no priorities. In our trials a write took 30 to 40 times as long as a goroutine's mean wait for a core. Admission let 64 range queries begin in each pass of that queue,
so at 300 a second it held back none until a pass took 200 ms.

## Options

Three stores hold `medium`. One of two query nodes shares its core with eight busy loops. The load is `day` at 550 a second with its incident, for 20 s, with all writes.
The builds differ only in these two switches, and ran in turn, three times, on a busy machine. Each row's runs are in the order of their p99.

| | Writes' p99, ms | The slow node's mean, ms | Rules' p99, s | Dashboards failed, of 32,000 |
| --- | --- | --- | --- | --- |
| Neither | 1,290, 1,340, 1,430 | 234, 308, 240 | 2.0, 2.9, 1.9 | 12,300, 13,900, 14,100 |
| Reads give way | 723, 921, 1,050 | 138, 164, 190 | 1.1, 1.4, 1.3 | 12,200, 12,800, 13,600 |
| Requests are handed off | 543, 798, 1,210 | 98, 124, 126 | 0.8, 1.3, 1.4 | 11,500, 11,500, 11,400 |
| **Both** | 534, 834, 876 | 73, 114, 127 | 0.9, 1.8, 1.8 | 10,800, 11,800, 13,600 |

Here writes are a small part of the slow node's work, and six a second make the control slow. On `full` they are 60% of it.

A request also grows its lists once, to what its first 256 series foretell. In `BenchmarkRounds`, one of 10,000 samples that finds nothing to reuse allocates 4.4 MB, against 10.7. The gain in time was within the noise there.

## Choice

Both. Handing off loses no read, and is the only remedy for a node whose host has taken its cores. Giving way is for when no node has room.
Each needs two signs: slow writes, and goroutines that wait for cores. So a slow disk or a lost shard sets off neither, which was [207](207-run-as-many-reads-as-a-store-gets-cores.md)'s objection to a signal from writes.

**It costs** a second trip for the body, which is 16 bytes a sample, and up to 3 s for a request whose helper is cut off from the stores. A helper that fell silent may still store its copy.
So if a request that was taken back has a sample refused, its sender gets 503 and not 400.

## Not built

- A redirect, or an early 503. Behind a load balancer the other nodes have no address, and a sender backs off after a 503.
- Handing off with tenants. Their limits are counted by the node that a sender reaches.
- Keeping only the compressed body while a request waits, and decoding it again for new series. It would hold a third of the memory (est.).

## Wrong guesses

We expected one full store machine, or one batch in flight for each shard, to be the bound. Under `day` the best node still sent 39,998 of its 40,200 batches on time.
We also took requests of 10,000 samples for too large to be reused. They take 2.7 MB, and the limit is 4 MiB.
