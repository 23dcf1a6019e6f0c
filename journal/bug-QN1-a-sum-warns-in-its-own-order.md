# QN1: a sum warns in its own order, not in the query's

**Showed.** `sum(b or on (__name__) c or on (__name__) a)`, where `b` is an exponential histogram, `c` one with custom buckets and `a` a float. Both leave the group out. Prometheus warns of the two kinds of histogram, and Fanout of the float.
The metric that such a warning names can differ too. It was found by drawing aggregations over fixed orders while attacking EX7, whose fix did not cause it.

**Cause.** A sum reports what Prometheus would if it met floats first and histograms by name, and the engine's hook for it sorts by labels. That is one valid answer where the order is left open. An `or` or a sort leaves only one.

**Fix.** A sum notes when a group's histograms clash, so that the order decides the warning (`partial.OrderDecides`, an annotation that no client sees). If the query may fix that sum's order, the root has Prometheus's engine evaluate the query again,
and takes only its annotations. The engine's hook no longer sorts a fixed order. Floats beside histograms that fit each other have one warning in any order, and need none of this.

**Test.** `root.TestASumWarnsInTheQuerysOrder` draws orders of floats and histograms, with and without the cache.

**Cost.** Only a query with such a clash gathers raw samples, each time that it is asked, and it fails if that read times out or is shed. Rules do not. Values and warnings are then of two reads.

**Still open** (`root.TestKnownASumTooLargeForTheEngineWarnsInTheQuerysOrder`). If the raw samples are over one of the query's budgets, the first warning stays. It is true of the group, but Prometheus may name another cause.
A refusal would lose all the other groups' values for the wording of a warning. To be exact at any size, partial sums would have to carry each sample's place in the query's order; that changes their format, and was not tried.

Both evaluations draw on one budget, and a cached answer has spent less of it. So close to a budget, the same query has one wording uncached and the other cached; `data.result` is the same.
With 206 series that was so for transfer budgets of 9,600 to 10,200 bytes. A budget of its own would let a query do twice the work, and leave an edge too: two cached answers also differed there.

**Fixed** in 0.4.0: a partial sum carries the first place of each kind of sample, so the second evaluation runs on the shards ([762](762-a-sum-carries-its-order-only-after-a-clash.md)).
