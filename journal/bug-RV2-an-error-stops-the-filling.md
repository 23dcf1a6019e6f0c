# RV2: an error left a result or a stale marker out of a hole for good

**Showed.** Some queries timed out while a hole was filled. It then counted as filled, without those results, and with series that did not end.

**Cause.** Only a cluster that was out of reach made the group try again.

**Fix.** After any error the hole stays as it is. After four errors in a row the group gives up, so that slow failures do not keep its alerts late.

**Test.** `rules.TestAnErrorLeavesNothingOutOfAHole`, `TestFillingAHoleCostsNoEvaluation`.

**Cost.** One rule that always fails keeps the hole open for its group, and for the readers of that.
