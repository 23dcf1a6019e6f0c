# CB1: A backfill holds up the purge of cold days (open)

**Found by** a model that tested history.

**How it shows.** Five clients backfilled cold days without a pause. All 15 calls of `clean_tombstones` in three runs got 503 after their 15 s. One that was sent once the clients had stopped got 204 after 35 s. The series were hidden all along.

**Cause.** A period's new objects are listed only if it has not been written since they were made, and a replica swaps its stubs only while that still holds. The purge waits for both.

**What a fix needs.** A replica must be able to replace just the stubs of a period, and keep the blocks that were written since. A backfill's [comparison with the bucket](970-keep-cold-days-in-a-bucket-behind-stubs.md) relies on the present rule, so both must change. That was not tried: it costs only time.

**Test.** `store.TestKnownAPurgeEndsWhileItsColdDaysAreBackfilled`.

**Looked at again.** The smaller change is to refuse backfills of a period while it owes a purge. That must last until every replica has swapped its stubs, so one slow store would stop an import, and it only moves the 503. It was not built.
