# BY1: labels that were dropped kept their memory

**Showed.** `quantile by (i)` over 100 series with a label of 20 kB, at 10,000 steps and left to Prometheus's engine, took 4 GiB of a 256 MiB node. 69 MiB were reserved.

**Cause.** A label builder's result has the capacity of the labels that it began with, but a row is reserved by the size of those that it has. Under the engine, each step has its own.

**Fix.** `steps.Built` copies a result that is much shorter. Groups, matches and rewritten labels go through it.

**Test.** `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients` in `cmd/fanout`, which found it, and BY3 to BY7.
