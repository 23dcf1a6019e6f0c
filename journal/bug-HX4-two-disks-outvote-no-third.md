# HX4: two abandoned disks do not outvote the third

**Showed.** Two disks of an abandoned history were put back, and the third replica erased itself.

**Cause.** Wrong clocks had ranked that history later.

**Fix.** As [H2](bug-H2-histories-have-no-rank.md). Two disks that are only waiting for the third do not run their history, so all three stop, and `fanout recover` chooses.

**Test.** `replica.TestTwoAbandonedDisksDoNotOutvoteTheThird`.

**What stays.** If the abandoned history descends from the wanted one, the third does give way, since that is just how a rollback looks. Its data is set aside and reported.
