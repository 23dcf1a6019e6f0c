# RS1: a new group with a large offset is silent after a namesake was removed (open)

**Found by** a model that tested rules.

**Showed.** A group with `query_offset: 10m` ran nothing for 504 s. A group that recorded the same metric for another job had been deleted 70 s before. 0.2.0 does not have it.

**Cause.** By reading, `succeed` takes any departed rule of that metric for a predecessor, whatever its series, since the fix of LF2.

**Why it is open.** The one attempt, below, was not kept.

**Test.** `rules.TestKnownANewGroupWithAnOffsetRunsAfterANamesakeIsRemoved`.

**Attempt that was not kept.** A new group paused only for a departed rule that had been due within 30 s. The test then passed. But by reading, a rename across a longer gap would record among its old results again ([LF2](bug-LF2-a-rename-with-a-larger-offset.md)), and a quick removal still silenced the group. It did not run on real nodes.
