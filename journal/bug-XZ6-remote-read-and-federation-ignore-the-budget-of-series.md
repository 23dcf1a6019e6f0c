# XZ6: remote read and federation ignore the budget of series (open)

**Found by** a model that put other testers' leads to the test.

**How it shows.** Under a tenant's budget of 100 series, remote read and `/federate` answer for 3,000. They ignore `--max-query-series` too. Only memory and the size of the result bound them.

**Cause.** Both call `root.Samples`, whose look-up is not held to that budget.

**Proposed fix, not tried for lack of time.** Give the look-up the cap that a query's stages have. Exports and imports read that way too, and must then divide their reads.

**Test, expected to fail.** `e2e.TestKnownCountsOfManySeries`, for `/federate`.
