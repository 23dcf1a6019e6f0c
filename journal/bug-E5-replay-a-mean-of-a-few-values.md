# E5: a mean of a few values has Prometheus's last bit

**Showed:** `a > scalar(avg(a))` kept 3 series where Prometheus keeps 2 in any order. Likewise with `stddev`.

**Cause:** Fanout rounds an exact sum once, and Prometheus rounds as it goes.

**Fix:** Below an operator that could magnify a last bit, each cell of `avg`, `stddev` and `stdvar` also keeps up to 6 distinct values, and 1,024 in all. If that is all of them, the root runs Prometheus's arithmetic over them in ascending order. That depends on no shard and no order of merges.

**Still open:** a group with more values, and the means of histograms. The review found no case among 5 to 100 varied values, but 1,024 equal values and one other are one. The limits could be raised, but not removed: Prometheus's arithmetic is one sequential pass over all values, which P10 forbids gathering. Nor can any design have the bits of one particular Prometheus, whose order is not a function of the samples.

**Test:** `query/root`: `TestAMeanOfAFewValuesHasPrometheussLastBit`, and `TestKnownAMeanOfManyValuesHasPrometheussLastBit` for what is open.

**Cost:** Such a cell takes 64 more bytes of memory, and 1 to 61 more on the wire. A mean at the top of a query, as on most panels, costs what it did. The evaluator's version is 4.
