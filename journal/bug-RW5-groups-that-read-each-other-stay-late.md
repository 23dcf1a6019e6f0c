# RW5: slow groups that read each other stay late

**Showed.** Two groups read each other, and one took 50 s of each minute. An hour after an outage of 15 minutes, both were still 8 minutes behind.

**Cause.** A group that waits for one that it reads gets another 5 minutes to catch up. These wait for each other at every evaluation, so neither ever skips to the present. It showed for 7 of 8 choices of when in the minute they are due.

**Open.** There was no time. A wait for a group that waits in turn should not count, but both must then leave out the same times.

**Test.** `rules.TestKnownSlowGroupsThatReadEachOtherCatchUp`.
