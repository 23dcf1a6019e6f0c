# Generate samples without state, and judge answers by Prometheus's engine in batches

All times are from a shared AMD EPYC that was running other work, one run each.

## Problem, and how we knew

Three programs must agree on every bit of 10^11 samples. The seeder reads a week of one series at a time. The writer
reads one scrape of 20 million series. The oracle reads any window of any series, and must not get it from our store.
But a counter's value is the sum of all its increments since the last restart, some 17,000 of them.

And the reference does not scale. Prometheus's engine took 1,976 ns a point on one core (`fanout-lab cost --peers`), and
it keeps 16 bytes for each point under an aggregation: by arithmetic, an hour and 32 GB for the flagship on `standin`.

## Options

| Counter values | A sample in bulk | Reaching any time | The writer's state |
| --- | --- | --- | --- |
| Replay a random generator from the last restart (estimate) | 20 ns | 0.3 ms a series | 16 bytes a series |
| Hash each increment, and sum from the last restart (estimate) | 3 ns | 30 µs a series | 8 bytes a series |
| A smooth curve plus bounded noise (not tried) | less | constant | none, but the noise does not accumulate, so a codec that fits lines would look too good |
| **Add two stretches of running totals that are drawn once** | **6.7 ns**, a quarter of it for drawing the totals in a 1 s run | **constant** | **none** |

The last is `go test ./internal/lab/dataset -bench Append`, timestamps included. With labels, protobuf and Snappy, the
writer spends about 950 ns a sample, or 1.3 cores for all of `standin` (`go test ./internal/lab/writer -bench Encode`).

| Oracle | Flagship | Memory |
| --- | --- | --- |
| The engine in one piece | 1,976 ns a point over XOR chunks, one core | grows with the points |
| An evaluator of our own (not tried) | fast | would be a second thing to be wrong, in the same ways |
| **The engine on 16 targets at a time** | **1,030 ns a point on `medium`; 1,210 on `standin` over 25 steps; every core** | **under 300 MiB on 6 cores, for both** |

## Choice

Each of 41 rates has one running total of Poisson events, 8 days long, and one of bursty events, 9 days long. A series
adds one stretch of each, from places drawn for it. Restarts and replacements are drawn day by day, so the last one is a
few hashes away. The cost is that series share their raw material, which a compressor might find. It does not: over a day
of `small`, zstd at its best, with all the increments in one window, took 0.37 bytes a sample, and 0.32 with each series
by itself. A codec that searched other series for shifted copies would reopen this.

The oracle combines batches only by adding, or by taking the least or the greatest, and only where no series of the
result depends on two targets. The engine does everything else. `TestBatchesGiveTheEnginesAnswer` holds the two equal.

Under load, a step that reads samples still on their way has many right answers. Skipping such steps would skip exactly
those where a cache goes stale. So for a `sum`, each series is evaluated at each of its possible ends, and the value must
lie between the sums of the extremes. To see that this can fail, we let Fanout's cache serve steps for 60 s in spite of new
writes, and ran `load` on `small` for a minute: 3 of 180 checked answers were reported wrong, all three by those bounds,
one for being 0.04% low. Without the bug, none of 180 was.

## What failed

Checking only whole answers. With the same planted bug, one of 60 was caught: most of the work went on steps days old.
The last steps of twice as many again are now checked too. It is still a sample, and a rare stale step can slip through.

## Wrong guesses

- Our first rates made 57% of samples repeat, and took 1.28 bytes a sample in Prometheus's chunks: easier than
  the 1.37 that Gorilla reports from production. The busy statuses were made busier, to 54.9% and 1.36, and a test now
  holds both figures.
- We expected to cut a zone off by dropping packets to its ports. But a cut node dials out again after 5 s, from a port
  that no rule knows, so the rules name the connections that are spared instead.
