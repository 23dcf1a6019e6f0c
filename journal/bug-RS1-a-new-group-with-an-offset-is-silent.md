# RS1: a new group with a large offset was silent after a namesake was removed

**Found by** a model that tested rules.

**Showed.** A group with `query_offset: 10m` ran nothing for 504 s. A group that recorded the same metric for another job had been deleted 70 s before. A renamed group's alert expired during such a pause. 0.2.0 has neither.

**Cause.** Since the fix of [LF2](bug-LF2-a-rename-with-a-larger-offset.md), `succeed` took any departed rule of that metric or alert for a predecessor, and paused the whole group for the difference of their offsets.

**Fix.** A group pauses only if it has no alerts, and a group that is gone had just its metrics and expressions. The origin of a group that only records has a hash of those. Any other group begins at once, as in 0.2.0 and in Prometheus.

**Cost.** That undoes a part of LF2's fix, since a missed page is worse than a doubled sum. A group that is renamed, gets a larger offset, and has alerts or new expressions records among its old results. With other labels too, its sums are doubled for the difference of the offsets.
A label in the origin, under cluster version 3. Until then no new group pauses.

**What failed.** To pause only for a rule that had been due within 30 s still silenced a group that came just after its namesake left.

**Not chosen.** To leave out only the results of that one rule. An alert in its group would then read nothing, and one on `absent` would page.

**Tests.** `rules.TestANewGroupWithAnOffsetRunsAfterANamesakeIsRemoved` failed before, in all ten cases. `TestKnownAnEditedGroupWithANewNameAndALargerOffsetRecordsNothingAmongOldResults` shows the cost, and is expected to fail.
