# B1: joining tables takes an account

**Showed.** `sum by (pod)` over a week of 14,000 short-lived pods took a query node to 1,316 of 1,024 MiB.

**Cause.** `steps.Join` gave every series a row of the whole grid, and only the parts were reserved.

**Fix.** `Join` takes an account. It unites the labels first, and reserves all rows before it makes one.

**Test.** `TestAJoinIsReservedBeforeItIsMade`, and `TestAQueryHoldsLittleMoreThanItReserves`, which weighs the live heap against the pools' peaks.

**Cost.** Such a query gets 422 if its rows do not fit.
