# EX4: every function over a stored series can be stopped

**Showed.** `stddev_over_time`, `sum_over_time` and `rate` under a subquery of 1 ms held a store's core for minutes after the query had ended.

**Cause.** B21 cut only exact functions into pieces. The others share work between windows, but fall back on reading each whole, or each of its resets.

**Fix.** They are cut too, into pieces 64 times as large.

**Test.** `query/root`: `TestWorkStopsWithItsContext`.

**Cost.** One more pass over the headers of a series' runs, if its steps times its range pass six days.
