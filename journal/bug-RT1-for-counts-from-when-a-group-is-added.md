# RT1: a new group's `for` counts from before its rules existed

**Showed.** On a first start, an alert on absence with `for: 15s` fired briefly, where a Prometheus's did not.

**Cause.** A new group begins 15 s in the past, so that a renamed one leaves no gap. Its alerts do too.

**Tried.** In a group that has no marks, an alerting rule that has no state left out the evaluations from before its node was given the group. Those few lines in `evaluation.run` mended this case.
But `TestRulesAreThoseOfOnePrometheusThatNeverStopped` and several tests of templates expect alerts from a group's first evaluation. There was no time to replace them with tests as strict and have that checked, so it was undone.
It is also not enough: with two query nodes, `ALERTS_FOR_STATE` once had uneven samples from before the rule. Probably the second node found the first one's marks, and so did not take the group for new. All nodes need the same time of birth, as from the first mark.

**Test.** `rules.TestKnownForCountsFromWhenAGroupIsAdded`.
