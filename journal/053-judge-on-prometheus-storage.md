# Give the fuzzer's judge Prometheus's own storage, and its cluster the real cache

This amends [007](007-let-prometheus-judge.md).

## Problem, and how we knew

An outside reading found three holes in the fuzzer. The judge, Prometheus's engine, read its samples through Fanout's store, so a bug in
an iterator or in a reset hint would have misled both sides alike. The cache in the fuzzed cluster was a stub. And the judge's reruns drew from
an unseeded generator, so a failure could not be replayed.

## Options

| Option | Result |
| --- | --- |
| Leave it | a bug in the store's iterators or in the cache's invalidation passes |
| A plain slice of samples behind the judge | not tried: counter reset hints come from the TSDB's chunks, so we would have had to imitate those |
| **Prometheus's TSDB behind the judge; the real cache, with late writes between queries; a fake clock; one seed** | 90,000 queries passed. All 16 planted bugs were caught, three of them new ones in the cache and the store |

    go test ./internal/query/root -run AgainstPrometheus -fuzz.worlds N
    go test ./test/planted -plant

## Choice

The last. A seed fixes the data, the queries, the cluster's shape and the judge's reruns.

It does not fix the order of Go's maps inside Prometheus's engine, nor Go's scheduler. A failure that depends on either may need several replays.

## Wrong guesses

None that we could measure: the stricter fuzzer found no wrong answer in the product, so the holes had hidden nothing that it can reach.
