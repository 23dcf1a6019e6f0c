# RV7: after a hole, one of two groups that read each other finds no result of the other

**Showed.** Both left out the hole of a third group. The one that went on first recorded 0 for `count(n) or vector(0)`, until the other had made an evaluation.

**Cause.** Each needs a result of the other from within the lookback, and neither has one.

**Open, and no fix is possible** while a group's rules are evaluated together: if each waits for the other ([RV4](essay-rules-catching-up.md#readers-and-holes)), neither ever runs. A Prometheus that has been stopped for 5 minutes does the same.

**Test.** `rules.TestKnownGroupsThatReadEachOtherGoOnAfterAHole`.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
