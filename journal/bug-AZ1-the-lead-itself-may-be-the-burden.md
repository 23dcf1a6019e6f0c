# AZ1: stores that were slow because they led passed the lead round for ever

**Showed.** In simulation, as a result of [CX7](bug-CX7-a-leader-that-stutters-in-short-pauses.md). Each store's syncs took 200 ms while it led, and 1 ms otherwise. There were 34 terms in two minutes, where there had been none.
At 400 ms, writes stopped for 42 s, and at 700 ms for good.

**Cause.** A leader that crawls gives way to any peer that has been calm for 5 s. By then the last leader but one was calm again.

**Fix.** A store that has taken the lead twice without once leading freely for a second no longer gives way for crawling. It still does for limping, or for a slow disk.

**Test.** `replica.TestStoresThatAreSlowOnlyWhileTheyLeadStopGivingWay`.

**Cost.** It takes about four changes of leader to find that out. The longest stall is then 2 s at 200 ms a sync, 5 to 9 s at 400 ms, and 13 s at 700 ms. Before CX7 it was 1 s, 2 to 5 s, and 10 s.
