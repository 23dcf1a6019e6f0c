# WR5: moving over 32 namesakes out of one group cut holes in their series

**Found by** a model that tested the fix of VF4. 0.2.0 does not have it.

**Showed.** One group had 100 rules that recorded one metric, each for its own job. One edit moved them to another group, and their sum fell to 32 for 5 s.

**Cause.** Only 32 namesakes are tried as a rule's successor. All that had come from its group ranked the same, so the same 32 were tried for each.

**Fix.** The rank is a sum. The departed rule's own definition counts most, then having come from its group, and then the labels of its series that a rule selects by.

**Cost.** None is known. What is open of VF4 stays so. By reading, that includes a group that is removed as its namesakes go to over 32 slower groups, since its rules are retired together.

**Test.** `rules.TestManyNamesakesThatLeaveOneGroupKeepTheirSeries`.
