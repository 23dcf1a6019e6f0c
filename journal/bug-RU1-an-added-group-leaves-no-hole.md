# RU1: a group that was merely added cost its readers evaluations, and made their alerts late

**Showed.** A group with an interval of 4 minutes or an hour had yet to make its first evaluation, as on a first start. After a restart or an outage of 25 s or more, its readers left that time out for good, with all their rules. They also waited up to 4 minutes for it.

**Cause.** Since [VW3](bug-VW3-a-group-that-is-renamed-during-a-stop.md), every new group was taken for one that may have been renamed. With a long interval or offset, any gap before it looked too long to bridge.

**Fix.** A new group looks whether any group has recorded one of its metrics, or had one of its alerting rules, within the hour before. Only then does it say when it began.

**Test.** `rules.TestAnAddedGroupCostsItsLateReaderNothing`, `TestAReaderLeavesOutWhatAMovedRuleDoesNotMakeUpFor`.

**Cost.** Up to two more reads when a group that is under an hour old starts on a node. If they fail, or another group records the same metric, it counts as renamed. Until a renamed group's first evaluation, its readers still leave out a stop that they cannot bridge.
