# Exact answers

## In force

- [005](../005-sum-exactly.md) Sum exactly, so that order cannot reach the result
- [006](../006-one-operator-at-a-time.md) Plan and evaluate one operator at a time, and doubt instead of proving
- [140](../140-pin-an-index-of-each-log.md) Pin an index of each shard's log, and undo what came later
- [007](../007-let-prometheus-judge.md) Let Prometheus judge, and ask it again when it disagrees
- [053](../053-judge-on-prometheus-storage.md) Give the fuzzer's judge Prometheus's own storage, and its cluster the real cache
- [100](../100-fuzz-whole-numbers-and-version-the-evaluator.md) Fuzz worlds in which nothing is excused, and keep no value from another evaluator
- [115](../115-end-hints-at-blocks-and-refuse-what-never-fits.md) End reset hints where Prometheus's blocks end, and refuse for good a write that no wait would help
- [021](../021-plant-hooks-in-whole-trees.md) Plant hooks in the trees that the engine gets whole, and raise every rival annotation
- [056](../056-guess-that-one-to-one-matches-share-a-shard.md) Guess that series which match one to one share a shard, and check it
- [106](../106-front-code-and-compress-a-build-side.md) Front-code and compress a build side, and price the join
- [170](../170-round-alike-on-arm64.md) Build arm64 to round as amd64 does
- [761](../761-count-labels-exactly-while-they-fit.md) Count labels exactly while they fit
- [762](../762-a-sum-carries-its-order-only-after-a-clash.md) A sum carries its order only after a clash
- [031](../031-ask-for-a-barrier-first.md) A strong read asks for a barrier before it takes a place in any queue
- [033](../033-mark-strong-reads.md) A strong read needs a quorum once, and gets a mark for each shard
- [374](../374-what-the-smallest-queries-cost.md) Keep the round of polls before a small query, though it is most of its cost

## What the bugs taught

- [Where a distributed engine differs from Prometheus's](../essay-promql.md)
