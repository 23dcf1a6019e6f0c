# Q4: a flickering store cancelled every hedge

**Showed.** A query of 2 s had no answer after 31 s and 60 hedges.

**Cause.** Each pong cancelled the hedge, however much it had done.

**Fix.** An attempt's hedges are recalled once. After a second silence they run on.

**Test.** `scatter.TestAStoreThatFlickersCannotCancelEveryHedge`.
