# VX2: an alert's link counts toward the size of its request

**Showed.** For a rule with an expression of 50 kB, a request to Alertmanager had 13 MB, and not one. None of that is reserved.

**Cause.** Each alert's link holds the whole expression. The queue has it once, so [RX4](bug-RX4-repeats-do-not-pile-up.md)'s bound left it out, but a request repeats it.

**Fix.** It counts when a request is filled.

**Test.** `rules.TestALongExpressionMakesNoLargeRequest`.
