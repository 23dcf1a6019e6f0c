# B11: count the series that Prometheus's engine makes

**Showed.** 40 operands passed 1,280 of 1,024 MiB, and `count_values` 320 of 256.

**Cause.** One series was reserved, but the engine holds one for each operand, and makes room for all steps of each series that it meets.

**Fix.** Two are reserved for each operand that makes a series. The operators that can multiply series (`count_values`, copied labels, `histogram_quantiles`) reserve for each new one in a hook, before the engine allocates.

**Test.** `TestAQueryHoldsLittleMoreThanItReserves`, which weighs the live heap against the pools' peaks.

**Cost.** Some wide queries that are left to the engine get 422 sooner.
