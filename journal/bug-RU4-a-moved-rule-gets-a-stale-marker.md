# RU4: A moved rule's series got a stale marker

Found by a model that tested the fixes of rules, on `0eb8c8c2`.

- **How it showed:** Alerts on the series were resolved for 25 to 50 s. For a rule that was copied first, that was a regression from the fix of AL4.
- **Cause:** A move was told by the text of the expression, or by a gain in the last 15 s.
- **Fix:** See [417](417-find-a-successor-by-running-it.md). The move to a slower group is [AL14](bug-AL14-a-move-to-a-slower-group-leaves-a-hole.md).
- **What failed:** Every removed rule's series were left alone for two intervals. A move in two steps then kept them, but the markers differed from Prometheus's in 10 of 10 stories of `TestEditedRulesAreThoseOfPrometheussManager`. Dating them as it does would not be enough, since other rules would have read the series meanwhile.
- **What is left:** A rule that is in no group at an evaluation has been removed, and its series end, as in Prometheus. Nothing shows by then that it will return.
- **Test:** `TestARuleThatIsCopiedAndThenRemovedKeepsItsSeries`. `TestKnownARuleThatIsInNoGroupForSecondsKeepsItsSeries` is expected to fail.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
