# K59: a slow query beside a flood of writes gets 503 (mended in part)

**Found by** the model that [tried to break pins](173-try-to-break-pins-the-seal-and-marks.md).

**Showed.** 2 of 53 such queries failed, on stores of 128 MiB.

**Cause.** A store's undo list is bounded, and a query whose pin has left it began again only three times.

**Fix.** A pin that is forgotten after the query has run for a second does not count, so it tries until its timeout. Most of those 53 got through at some try. After four it no longer keeps its place in the queues.

**Open.** A query that outlasts the list every time is answered only once the flood eases. To merge the records that no pin divides, a store would have to know the pins, and it hears only the age of the oldest. That was not built.

**Cost.** Such a query keeps the stores busy until its timeout. The flood of 173 was not run again.

**Tests.** `query.TestAQueryThatLosesManyPinsIsAnswered`. `TestKnownAQueryThatLosesEveryPinIsAnsweredWhileTheWritesGoOn` is expected to fail. In both, the pins are lost because nothing holds them.
