# B10: repeating takes an account

**Showed.** Annotations under `@` took a query node past 1,280 of 1,024 MiB, and repeated names in `on` a store to 1,134.

**Cause.** `OnGrid` checked for room for the rows, but not for the annotations. A signature had a value for each time that it was named.

**Fix.** As for B3. `Table.Repeat` takes an account too, and a build side's size has its annotations.

**Test.** `TestAQueryHoldsLittleMoreThanItReserves`, which weighs the live heap against the pools' peaks.
