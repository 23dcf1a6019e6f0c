# GT2: a read took its time from a clock that was then set right

**Showed.** By reading CV3. `/federate`, or a query without `time`, reads a clock that is behind. The clock is set right before the read is covered, so it gets 200, with old samples as the newest.

**Cause.** The clock was checked later than it was read, and a read may wait in between.

**Fix.** Such reads take their time from `Watcher.Now`, which waits until the clock has been compared with the stores', and gives theirs if it is off. While no store is heard there is nothing to compare with, so it waits and fails as the read would.

**Test.** `feed.TestNoReadTakesItsTimeFromAWrongClock`, `TestNoReadTakesItsTimeFromAnUncheckedClock`.

**Cost.** While no store is in reach, a query without `time` gets 503 even if it does not parse.
