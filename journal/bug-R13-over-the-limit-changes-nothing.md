# R13: an evaluation over the limit changes nothing

**Showed.** One evaluation over `limit` ended a firing alert.

**Cause.** The library forgets all of a rule's alerts then.

**Fix.** An evaluation makes a new set of alerts, and a failed one is dropped.

**Test.** `rules.TestAnEvaluationOverTheLimitEndsNoAlert`.
