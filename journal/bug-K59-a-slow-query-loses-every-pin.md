# K59: a slow query beside a flood of writes gets 503 (open)

**Found by** the model that [tried to break pins](173-try-to-break-pins-the-seal-and-marks.md).

**Showed.** 2 of 53 such queries failed, on stores of 128 MiB.

**Cause.** A store's undo list is bounded, and a query whose pin has left it begins again only three times.

**Not tried.** Records that no pin divides could be merged. The reference now lists the error.

**Test.** `query.TestKnownAQueryThatLosesEveryPinIsAnswered`. Its pins are lost because nothing holds them, so a fix in the undo list needs a test with a real flood.
