# Let the short scans of a rollover take turns

This has since been replaced by [072](072-one-fair-queue-on-each-store.md).

## Problem, and how we knew

When a step rolls over, every cached query needs a new point at once, and that is the worst moment of a warm run ([020](020-bottlenecks-in-order.md)).
We logged every fragment through the rollover at 12:30 in the main benchmark. In the first second, the median fragment took 512 ms, against 20 before. Yet
one for a job reads only a thousand series. By the stores' profile, 42% of their time went to 72 fragments for the newest step of the whole fleet.

Each of those is 20,000 series on a store, some 15 ms. `cpu` took that for light, so dozens ran side by side, and a small fragment waited for a slice of each.

## Options

Rollovers are too rare to compare, so a throw-away build made one every 40 s: it voided the last step of every track, and the stores' memos. It changed
between the options at each, in one run of the main benchmark (`standin`, 32 cores, a zone paused). The figures are the share of range queries that
took over 500 ms in the 10 s that followed, from the query nodes' own histogram, for each rollover in order.

| Run | Work that needs no turn | Over 500 ms, % | In all |
| --- | --- | --- | --- |
| 1 | 2²⁰ points, as before | 15.9, 18.9, 7.9, 7.8 | 12.7 |
| | **2¹⁷** | 6.1, 6.1, 0.7, 0.7 | **3.4** |
| | 2¹⁷, and each yield polls the network | 1.5, 4.9, 5.5, 7.3 | 4.7 |
| 2 | **2¹⁷** | 6.0, 2.4, 8.8 | **5.8** |
| | 2¹⁵ | 5.7, 11.1, 5.3 | 7.3 |
| 3, while the host stole up to 25% | 2²⁰ | 7.1, 55.4, 16.4, 6.9 | 21.0 |
| | **2¹⁷** | 15.8, 19.4, 8.5, 8.7 | **13.1** |

Between rollovers, in run 1, 1.9% took over 100 ms with either limit. Run 3 decides nothing: one rollover makes its difference.

## Choice

2¹⁷, a millisecond or two. Scans between that and the old limit may use every core, so a store with two loses none to this; only those above it leave one alone.
On the hour, for real, the worst 10 s then had a p99 of 1.1 s, in one run. It had been 1.6 to 3.9 s.

**It costs** nothing that we could measure, but it only changes the order. The fleet's own panels still wait for about the same work.

## What failed

- **Polling the network at each yield,** by way of a pipe. A Go process with one thread otherwise reads its sockets only every 10 ms while it computes. No gain.
- **Half the gap between rounds** of small fragments. Between rollovers, 2.2, 4.1 and 2.0% of requests took over 100 ms in three runs, against 3.5, 7.5 and 2.6%. But the host was noisy in all three: in the last
  it won only two turns of five, and rollovers were worse. It deserves another try on a quiet machine.

Each was one line in the throw-away build, and neither was committed.

## Wrong guesses

That the cure was to compute popular queries' next step ahead, as 020 proposed. The samples of a step are still arriving when it falls due, so there is nothing to compute
ahead. What is left to save is repetition: in the 20 s after the hour the fleet's series were read in five bursts, and the memo computes a series again when its next sample arrives.
