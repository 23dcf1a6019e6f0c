# A3: a hung disk held strong reads

**Showed.** 9 of 40 strong reads waited out their whole timeout.

**Cause.** The wait for a read index was counted in ticks of the loop that hung.

**Fix.** It also ends after 3.5 s on the real clock, and the query goes to another replica.

**Test.** `store.TestAStrongReadDoesNotWaitForALoopThatHangs`.
