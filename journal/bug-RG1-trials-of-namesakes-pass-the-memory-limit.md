# RG1: renaming a file of namesakes took a node past its memory limit

**Found by** a model that checked clients' records against the promises. 0.2.0 does not have it.

**Showed.** A file of 150 groups with the same 20 alert names was renamed, and its interval raised. A node of 256 MiB reached 634 MiB.

**Cause.** Each removed rule started a goroutine and a query for each of up to 32 namesakes, all at once.

**Fix.** A node runs 128 such trials at once, and none for rules that have no series. The same case peaked at 117 MiB.

**A bug of that fix.** A namesake that got no turn in 10 s counted as a successor. So a removed rule's series had no stale marker until that namesake's next evaluation, for up to an hour. A model that read the fix suspected it, and a simulation showed it.
A retirement now tries such namesakes again every 15 s, unless retirements lack room.

**Cost.** The end of a series waits while all turns are taken.

**Tests.** `rules.TestARenamedFileTriesFewNamesakesAtOnce` and `TestASeriesEndsThoughItsNamesakeGetsNoTrialAtFirst`.
