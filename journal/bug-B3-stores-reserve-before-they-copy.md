# B3: stores reserve annotations, and names count once

**Showed.** Repeated names in `group_left`, or annotations under `@`, took all three stores past their limit.

**Cause.** A build side's row had a value for each time that it was named. `Annotations.Repeat` and `Add` reserved nothing, and a partial did not count its annotations.

**Fix.** `normalize` drops repeated names. `Add`, `Repeat` and `LiftAnnotations` take an account, and a partial meters what it keeps.

**Test.** `TestAQueryHoldsLittleMoreThanItReserves`, which weighs the live heap against the pools' peaks.
