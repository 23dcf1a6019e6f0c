# RW5: slow groups that read each other stay late

**Showed.** Two groups read each other, and one took 50 s of each minute. An hour after an outage of 15 minutes, both were still 8 minutes behind.

**Cause.** A group that waits for one that it reads gets another 5 minutes to catch up. These wait for each other at every evaluation, so neither ever skips to the present. It showed for 7 of 8 choices of when in the minute they are due.

**Open: tried, and undone.** With such waits not counted, both groups skipped to the present within 5 minutes, and left the same times out. But they cannot fill that hole ([RW1](bug-RW1-fill-only-what-is-repeatable.md)), and whichever goes on first
finds no result of the other ([RV7](bug-RV7-one-of-two-groups-goes-first.md)): in 3 of 3 runs one recorded a wrong value. As it is, they gain what the slow one has to spare, and all that they record is right.

**Test.** `rules.TestKnownSlowGroupsThatReadEachOtherCatchUp`.
