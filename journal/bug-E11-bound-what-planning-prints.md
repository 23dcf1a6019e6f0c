# E11: what planning prints is bounded

**Showed:** Planning a query of 241 KB held a core for half a minute.

**Cause:** Each part that leaves the shards is printed for its key and its name, and the printer copies an operand's text once for each level above it.

**Fix:** `checkCost` adds up those copies in one pass, and refuses over 512 MiB, about half a second, with 400. Digests would have mended the keys, but not the names in statistics and `explain`. A cubic walk below `histogram_count`, 11 s for 2 KB, is now quadratic.

**Test:** `plan`: `TestWhatIsTooCostlyToPlanOrToMatchIsRefused`, `TestPlanningAndDecodingAreQuick`.

**Cost:** Some 400 nested joins are refused, or some 30 round a matcher of 250 KB.
