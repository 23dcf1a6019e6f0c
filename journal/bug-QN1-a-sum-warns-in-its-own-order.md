# QN1: a sum warns in its own order, not in the query's

**Showed.** `sum(b or on (__name__) c or on (__name__) a)`, where `b` is an exponential histogram, `c` one with custom buckets and `a` a float. Both leave the group out. Prometheus warns of the two kinds of histogram, and Fanout of the float.
The metric that such a warning names can differ too. It was found by drawing aggregations over fixed orders while attacking EX7, whose fix did not cause it.

**Cause.** A sum reports what Prometheus would if it met floats first and histograms by name, and the engine's hook for it sorts by labels. That is one valid answer where the order is left open. An `or` or a sort leaves only one.

**Still open** (`root.TestKnownASumWarnsInTheQuerysOrder`). No fix was tried. Partial sums would have to carry each sample's place in the query's order. To leave such queries to the engine instead would make every sum over an `or` gather raw samples, for the wording of a warning.
