# R11: a group and its source are compared by sample times

**Showed.** After an outage a group with a query offset overtook the group that it reads, recorded 32 for 1, and paged.

**Cause.** Its offset was added to the source's evaluation time.

**Fix.** The source's own offset is taken off first. The lead of 5 s is now only for groups that read each other.

**Test.** `rules.TestAnOffsetLetsNoGroupOvertakeItsSource`.
