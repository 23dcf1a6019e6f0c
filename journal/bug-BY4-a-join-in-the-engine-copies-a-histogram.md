# BY4: a join in the engine copied a histogram without reserving

**Showed.** `many * on () group_left sum(wide)`, left to Prometheus's engine, held 235 MiB where 57 were reserved. It grows by series times buckets.

**Cause.** Histograms were counted for the series that have them, and a join can give one to every series of its other side.

**Fix.** Before each step of such a join, a hook reserves the many side's series times the other's largest histogram.

**Test.** `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients` in `cmd/fanout`.

**Cost.** It reserves also for series that find no match.
