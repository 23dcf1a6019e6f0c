# E5: a mean of a few values has Prometheus's last bit

**Showed:** `a > scalar(avg(a))` kept 3 series where Prometheus keeps 2 in any order. Likewise with `stddev`.

**Cause:** Fanout rounds an exact sum once, and Prometheus rounds as it goes.

**Fix:** Below an operator that could magnify a last bit, each cell of `avg`, `stddev` and `stdvar` also keeps up to 6 distinct values, with their counts. If that is all of them, the root runs Prometheus's arithmetic over them in ascending order. That depends on no shard and no order of merges. A mean may have any number of values: between two powers of 2, additions of one value all round alike, so the root takes them in one stride.

**Still open:** a group with more distinct values, a variance of over 1,024 values, whose recurrence has no such stride, and the means of histograms. The review found no case among 5 to 100 varied values, but nine equal values and six tiny ones are one. The limits could be raised, but not removed: Prometheus's arithmetic is one sequential pass over all values, which P10 forbids gathering. Nor can any design have the bits of one particular Prometheus, whose order is not a function of the samples.

To refuse an answer that hangs on the last bit was argued, not built. It would take evaluating all above the mean again with each neighbouring float, on the stores too. And it would refuse ordinary queries that are right today,
such as `a > scalar(avg(a))` over the values 1 to 7, where one series equals the mean.

Ascending order can be a rare one: of six 0.1, five 0.2 and six 0.3, it gives 0.2, which is also the nearest float, and 999 orders in 1,000 give one bit less.

**Test:** `query/root`: `TestAMeanOfAFewValuesHasPrometheussLastBit`, `TestAMeanOfManyEqualValuesHasPrometheussLastBit` (and `partial.TestStridesRoundAsSingleAdditionsDo`), and `TestKnownAMeanOfManyDistinctValuesHasPrometheussLastBit` for what is open.

**Cost:** Such a cell takes 80 more bytes of memory, and 1 to 79 more on the wire. A mean at the top of a query, as on most panels, costs what it did. The evaluator's version is 5.
