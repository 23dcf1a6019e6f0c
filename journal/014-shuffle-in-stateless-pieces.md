# Shuffle in stateless pieces, on the query nodes

## Problem, and how we knew

`count(sum by (shipment_id) (rate(shipment_events_total[5m])))` has one row, but five million groups on the way: over
30 steps, some 3 GB of state by the estimate, for a query node with 1 GiB. An exact `quantile` of two million series is
16 MB a step. And a week-long partial from each of a hundred stores is 19 MB at one node.

All figures are from `standin` (300 stores of 256 MiB, two query nodes of 1 GiB) on one 32-core machine, over loopback,
with no writes and with some other work on the machine. Those without a command are logged by `TestBounded`
([how to run it](../docs/internals/testing.md#budgets-and-large-queries)).

## Options

**Large partials with few groups.** Uncached, 12 groups by 1,008 steps, at 903ba98, by a script that is not kept; "direct" is
that commit with `scatter.directShards` raised.

| Query | Merge | Wall, median (range) | Query node's CPU | Partials at the query node | Bytes, all stages |
| --- | --- | --- | --- | --- | --- |
| 25,000 series, 15 runs | direct | 60 ms (57 to 73) | 82 ms | 100 | 19.3 MB |
| | **through 9 stores** | 67 ms (59 to 105) | 25 ms | 9 | 21.1 MB |
| 2 million series, 3 runs | direct | 1.41 s (1.40 to 1.41) | 0.49 s | 100 | 19.5 MB |
| | **through 9 stores** | 1.46 s (1.40 to 1.89) | 0.40 s | 9 | 21.8 MB |

**Many groups.** The `count` above, over 30 steps; two runs each.

| Where groups meet | Wall | CPU of the node that was asked |
| --- | --- | --- |
| All at once, in one place | refused: over its memory | |
| 170 partitions, on one query node | 4.1 s | 29 s |
| **The same, on two** | 3.6 s | 15 s |
| Stores push their groups to reducers on other stores | not built | |

**Exact `quantile(0.99, rate(http_requests_total[5m]))`**, 288 steps of two million series; one run each.

| Option | Wall | Bytes | Commit |
| --- | --- | --- | --- |
| Ship every value, a step at a time | 37.9 s | 4,616 MB | 91803a3 |
| Narrow down in rounds of counts | not built: three scans or more, which a write in between can make disagree | | |
| **Bracket it from a sample, then ship what is inside** | 1.9 s | 80 MB | 60e55b8 |

## Choice

Wide partials merge through a few stores. On loopback that buys no time, but it spares the query node two thirds of its
CPU on a light scan, and nine tenths of what it receives.

A stage with too much state is cut into *pieces*: by a hash of its groups' labels, or by time. A piece is a small query.
It pulls one partition from every shard by the ordinary hedged scatter, runs the operators above it, and returns their
state or a sorted run of rows. Nothing is pushed and nothing waits in a buffer, so back-pressure is only the number of
pieces that run at once, and a node's death costs only running its pieces again. Query nodes run them, because they
have the links to every store and their failure loses no data. Reducers on stores would have needed a link between
every two stores, and memory that the stores need for writes.

Five million groups then take 3 to 5 s, at an instant or over 30 steps. A join of five million series with five million
takes 10 s over 5 steps. All five million rows, 393 MiB of JSON, take 12 s, merged from their runs as they are written.

It costs a call to every store for each piece (17,000 calls above), and a pass over each shard's cached hashes. A key with
few values, as in `a / on (region) b`, makes partitions that may still be too large, and are refused. Many more query
nodes than two were not tried.

## What failed

- Inputs that every partition needs whole were at first evaluated by each piece. They are now evaluated once, and such a
  stage stays on one node.
- A stage that nothing can cut is tried again in one piece. The note of that was kept by the operator's address, and one
  kind of operator is made anew on each try, so the query never ended. The differential fuzzer found it, once one of its two
  clusters was given pieces of a few hundred bytes.
- Stages were also cut when only their traffic was large. That doubled the CPU of ordinary fleet-wide panels, and was
  dropped in 3ebc2e9: such stages ask the shards in waves.

## Wrong guesses

- We expected a quantile by steps to be bound by its bytes. More likely it was bound by reading
  each series again for every step: 576 million visits, against 12 million with brackets.
- We expected a second query node to halve the time. It halved the CPU of the first, but all share one machine's cores.
