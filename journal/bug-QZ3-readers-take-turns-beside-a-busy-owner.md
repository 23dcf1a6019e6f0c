# QZ3: readers that have caught up do not take turns at asking a busy owner

**Showed.** In a test of the cache, 20 readers of one panel took 20 times as long as one.
**Cause.** A busy owner sends stale steps. They serve the reader who asked, but none who waited with it and had caught up. So each flight let one reader go, and the rest waited for the next.
**Fix.** Such a flight counts as one that has failed its followers. After two, each asks for itself. A task that another node has helped with now has the read's watermark, so it is not taken for one.
**Test.** `cache.TestReadersDoNotTakeTurnsAtAComputationThatCannotCatchUp`.
