# E4: ties follow the order that the query fixes

**Showed:** On a tie, an instant `topk(1, primary or fallback)` picked the fallback, which Prometheus never does. Likewise over a sort.

**Cause:** Rankings broke every tie by labels, though `or`, a fill, a sort and a ranking each put some series before others.

**Fix:** Below an instant ranking or sort, rows have a *tier* (`plan/tiers.go`), which lasts through every operator that keeps the engine's order. A group has the least tier of its rows. Shards send the best k of each group and tier, so P10 holds, and the root runs Prometheus's own heap or sort over those. `sort_by_label` over missing labels, which the review suspected, gets its rows in that order too. This replaces the special case for `limitk` over a sort.

**Test:** `query/root`: `testdata/order`, `TestTiesFollowTheQuerysOrder` (random queries against the engine), `TestRankingAnOrMovesOnlyTheBestOfEachOperand`.

**Cost:** A node with tiers is not cached or fused. A sort of an `or`, and a ranking of a ranking, are not cut into partitions, so they meet the memory limit sooner. Fragments and partials have new fields, and the evaluator's version is 3.
