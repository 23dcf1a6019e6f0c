# Batch small jobs in one place, and run tiny fragments where they arrive

## Problem, and how we knew

A series can be on any shard ([001](001-shard-by-labels-without-the-name.md)), so a rule on one job asks 100 stores. At 417 rules a second that took 7 or 8 cores
above idle, of which reading samples was under a tenth. The aim was a third of that. **We reached about two thirds.**

    fanout-lab seed --dir DIR --stores 300 --dataset medium --history 1h --short-history 5m --no-late-region
    fanout up --dir DIR --memory-limit 256MiB --query-memory-limit 2GiB
    fanout-lab load --dir DIR --rate 0 --rule-rate 417 --writes none --fault none --warm-up 16s --duration 18s --checks 0 --seed 7

CPU time is that of all threads of all nodes, from `/proc/PID/task/*/schedstat`: 13 s under load, less 10 s of idling before it. The rules are today's mix
for every build, and make 1.2 fragments each. The machine's 32 cores were shared with other work (load averages of 70 to 310), and the same build
varies by a tenth. So only the first and the last rows can be told apart with confidence. Each figure is one run.

## Options

| | CPU for each rule, ms | Cores in all |
| --- | --- | --- |
| `da280d1` | 18.4, 16.1, 18.2 | 11.5, 10.9, 11.7 |
| Just before this work (`b09fb7b`) | 17.8 | 11.4 |
| With the new evaluator, as in all rows below | 17.2, 20.7 | 11.4, 12.8 |
| Plain TCP, one batcher, timer slack ([077](077-frames-on-plain-tcp.md), [079](079-let-an-idle-store-sleep.md)) | 13.5, 15.9 | 7.9, 8.8 |
| And programs decoded once, but through the stores' new queue | 14.3 | 8.3 |
| **And tiny reads run at once; a store without series compiles nothing** | **11.0, 12.6, 12.1, 12.6** | **6.7, 7.2, 7.1, 7.6** |
| The same, if every rule lingers for 500 ms (a trial build) | 8.8, 8.5 | 6.1, 5.7 |
| Skip the stores that hold no match | not built | |

At 100 rules a second, where hardly any two share a message, a rule went from 42 ms (`b09fb7b`) to 36.

## Choice

- **One batcher.** A job waits in `scatter` for the next batch, whose calls are all queued before any link is flushed. That replaces a coalescer, a
  linger on each link and the outbox's timer. The gap follows the node's own rate of calls, so 20 query nodes, which have little to gain, wait little: by the formula 6 ms
  at the real cluster's rates. A caller with no hurry sets `Options.Linger`, as the ruler does. Replies still wait up to 4 ms for the others of their message.
- **A message's calls run one after another** on one goroutine, with a successor ready in case one blocks. A read that is priced at 200 µs or less runs there too, unless cheap reads are queued.
- **Matchers travel apart from the program,** so a store decodes, checks and analyses each shape of query once. This replaces the cache of operators.
- **A store without matching series returns an empty partial** and compiles no operator. The rows, errors and warnings that need no data come from the first shard.

What is left, by the trial build and the profile: about 3.5 ms for messages, 6.5 on the stores and 2 on the query node. That is 55 µs for a fragment on a store, spread over
allocation and collection (a third), selections, decoding, compiling and reading; no function has over 3% by itself. To go much further a rule must ask fewer stores.

**Skipping** would need a summary of each shard's pairs of metric and job on every query node, kept as fresh as the feed. By our estimates it would spare half of the calls on `standin`, but
the cheap half, so a fifth of the cost: a job's request counters are on every store. In the real cluster it would spare fewer, and take some 100 MB on each query node. Placing a small job on a few
shards is what would reopen this.

## The cache of large fragments is gone

Stores kept a join's fragment under its digest ([027](027-keep-what-is-settled.md)). We counted its hits on `medium`, with 30 stores and 3 hours of history, in two minutes of `week` at 600 a second with the late
sender: 4 of 51 large fragments, and 173 of 937 KB. It took up to 8 MiB on every store, and `67c8277` removes it. So short a run may have missed the minutes in which the late sender spoils a shown step; a fleet-wide join then
sends its build side anew with each refresh.

## What failed

- Reading and writing sockets without telling Go's scheduler, so that its monitor thread sleeps on. An idle cluster went from 1.80 to 1.77 cores, and the run under load was spoilt by other work. A scan
  could then also have kept a store from answering pings.
- The first empty partial also stood in for a scan that had found its pushdown unsafe while selecting. The fuzzer caught the wrong answers before they landed.

## Wrong guesses

That waking a store was most of the cost. With batches ten times as large, two thirds of it remain: a fragment's data is cold however warm the code is.
