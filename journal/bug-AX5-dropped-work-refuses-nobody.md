# AX5: a query node that woke from a pause gave 429 with room to spare

**Showed.** The faults `pause-query` and `rules` each failed once in CI: a few clients that had waited for the paused node got 429.

**Cause.** B15's fix drops work that nobody waits for, beyond 64 groups, and did so as a refusal. A node that wakes has hundreds of such requests. A reader that followed one of their flights just then took the refusal for its own.

**Fix.** The drop is an error of no kind, so such a reader begins the work again.

**Test.** `admit.TestUnwantedReadsGoLastUntilSomebodyFollowsThem`, which had asked for the refusal, and those two faults.
