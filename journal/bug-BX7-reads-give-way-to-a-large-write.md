# BX7: reads give way to a large write

**Showed.** Beside 150 clients of instant queries, on a node of 256 MiB, four of five writes of 10,000 series got 503.

**Cause.** Only small writes fit in what reads must leave. A large one had to win its memory from them.

**Fix.** For 5 s after a write has found no room, all but the smallest reads keep to half of the pool together.

**Test.** `TestReadsGiveWayToALargeWrite`.

**Cost.** Meanwhile a query that needs over half of the pool gets 429. The first write of a flood may still have to be sent again.
