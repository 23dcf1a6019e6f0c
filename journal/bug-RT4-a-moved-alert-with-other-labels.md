# RT4: a renamed group whose alerts had other labels too was taken for a new one

**Showed.** During a stop of 8 minutes a group was renamed, and its alerting rule got a label. A group that reads `ALERTS` recorded 0 for the end of the stop.

**Cause.** [RU1](bug-RU1-an-added-group-leaves-no-hole.md) looked for an alerting rule by its key, which depends on its labels.

**Fix.** It also looks for `ALERTS` of the rule's name.

**Test.** `rules.TestAReaderLeavesOutWhatAMovedRuleDoesNotMakeUpFor`.

**Cost.** One more read when a new group with alerts starts. If another group has had alerts of the same name, it counts as renamed.
