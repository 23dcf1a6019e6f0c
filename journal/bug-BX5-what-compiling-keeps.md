# BX5: what compiling keeps, and what nesting costs, are bounded

**Showed.** A matcher of 80 KB kept 211 MiB where 19 were reserved, and one of 140 KB kept 123. One of 190 KB took 87 s to parse, and could not be stopped.

**Cause.** For a short program, Go copies each class for every repeat, and merges them again and again. Prometheus lists 256 values for each alternative. And the parser goes over a group's parts at the end of each group round it.

**Fix.** `CheckPatterns` counts all three, and refuses with 400. It is a model of two libraries, and so may miss another way. The slowest text that was found to pass, a list of 690 ever longer values, takes 2 to 4 s.

**Test.** `plan`: `TestWhatIsTooCostlyToPlanOrToMatchIsRefused`, which also has lists that must pass.

**Cost.** An expression that is not a plain list is compiled once more.

`TestRequestsThatAreScaledTwoWays` in `test/e2e` looks for more of this kind. It failed with this fix taken out, and with EX4's.
