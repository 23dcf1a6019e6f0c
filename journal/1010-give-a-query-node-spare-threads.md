# Give a query node spare threads

This changes [910](910-take-turns-at-a-query-nodes-cores.md), which kept a quarter of the cores from writes.

## Problem, and how we knew

[At full size](903-every-row-at-full-size.md) cached panels had a p99 of 2.8 s on nodes that writes filled. We made that small. One query node has two cores, which it shares with two busy loops. Three stores and the generator have two others.
64 senders push requests of 1,000 series with long labels without a pause, beside 100 cached week-long panels a second. A panel costs about half a millisecond, and took 42 to 65 ms in the median.

The quarter was no help, since writes took it too once one had waited 100 ms, and in a backlog every one has. So it cannot have made `day`'s senders fall behind either.
With all threads busy, Go looks at the network only every 10 ms. What it finds there queues behind the decoders, and a panel goes through that queue several times.

## Options

Each run is 10 s, on a machine that other work shared. No answers were checked. The generator spoils one request in twenty, in every build alike, and those are not counted.

| One run each, of one build | Panels' median, p99; ms | Writes a second |
| --- | --- | --- |
| As it was: two threads, and a backlog takes both | 49, 123 | 153 |
| Two threads, and writes never take more than one | 8, 30 | 143 |
| Three threads, two for writes | 17, 58 | 158 |
| **Four threads, two for writes** | 16, 58 | 167 |

To keep a core from writes was quickest. But its cost is hidden here, where the busy loops leave the node about one core anyway. On a machine of its own that core would idle while senders are behind. Spare threads leave none idle, and the kernel runs a thread that has slept first.

| In turn, three times | Panels' median, ms | Their p99 | Writes a second |
| --- | --- | --- | --- |
| `8d057ec8` | 65, 42, 50 | 158, 101, 102 | 128, 220, 166 |
| **Spare threads, and the view without a lock** | 7, 8, 11 | 31, 34, 49 | 215, 196, 180 |

The floor is one slice of the kernel's, a few milliseconds, since a busy loop or a decoder has the core when a request comes.

## Choice

A query node runs half as many threads again as it has cores, and at least two more. Writes have a turn for each core, always. Package `base/load` has the count of cores and the two measures of waiting for them.

**It costs** the runtime's following of a CPU limit that changes while the node runs. Under such a limit the node can also be throttled, which we have not measured; the chart sets none. **None of this has run at full size.**

## Wake-ups

A machine of `full` had shown 45,000 context switches a second with no traffic, and the polls were suspected. A query node that polls 150 empty stores, told of eight cores on four busy ones, made 722 and 730 voluntary switches a second with spare threads, and 764 and 746 without.
That is two for each poll, or about 2,000 a second at 402 stores. Idle cores would make more, but hardly twenty times as many. So the polls were left as they are, and the rest is not explained.
