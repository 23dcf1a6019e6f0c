# SE12, UL6: deleted samples returned on a shard whose seal trailed

**Found by** a model that read the code for guesses, and shown by another on real processes. [821](821-keep-a-deleted-series-place.md) had admitted it.

**How it showed.** One shard missed a shortening of the late window, so its seal trailed by two hours. A resend brought back 13 of 42 deleted series there.

**Cause.** A grave ended an hour after its own shard's seal had passed it, on the assumption that all other seals had too.

**Fix.** A shard already promises to lack a series only once every shard has heard of its endings. That word now carries the latest time of any deleted sample that has no grave. A shard whose seal is earlier takes a tombstone up to that time, for all series that it creates from then on. It takes effect at cluster version 5.

| Rejected by argument | Why |
| --- | --- |
| "Absent" carries the old shard's seal, and the query node judges | A current sample begins the series first, and the late copy then needs no search |
| The new shard waits until its seal has caught up | Its 503s would hold the seal |
| Graves last until every seal has passed | Every shard would have to follow all seals, and a deletion of old series would dig graves for all |

**Cost.** On a shard that trails by over an hour, other new series are refused for those times too. The deleting shard had sealed them over an hour before.

**What is left.** A cluster that has no rows digs no graves in a deletion of over 65,536 series. A late copy could begin one elsewhere, if windows are turned on within the late window. That was not tried.

**Test.** `store.TestALateCopyOfDeletedSamplesIsRefusedWhereTheSealTrails`. All four cases fail without the fix.
