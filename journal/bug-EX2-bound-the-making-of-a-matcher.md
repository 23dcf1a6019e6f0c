# EX2: the making of a matcher is bounded

**Showed:** A matcher of 2,000 `\S`, 4 KB, took 5.7 s to parse on each node, and one of 80 KB of groups took 42 s. Neither could be stopped.

**Cause:** Prometheus prints each expression, which walks a class such as `[^/]` rune by rune, in 2.6 ms. It also lists up to 256 values, and copies each for every part of a sequence.

**Fix:** `CheckPatterns` counts both, and refuses about a second's worth with 400.

**Test:** `plan`: `TestWhatIsTooCostlyToPlanOrToMatchIsRefused`.

**Cost:** A query may have 400 negated classes. Lists of plain or escaped values are not affected.
