# UL2: dropped writes of series that a copy cannot name are only counted (open)

**Found by** the developers, by reasoning ([732](732-keep-what-a-replica-drops.md)).

**How it shows.** Two disks go back, and the latest folder is then put back. Its last writes are saved for the operator, but for those of series that began between the end of its samples and the start of its log.

**Cause.** An entry names such a series by an id, and the entry that created it is in neither.

**Why it is open.** No fix was tried, for lack of time. A peer could give the names, but only of ids that were created before the two logs parted, or samples would get another series' labels.
No call says so yet, and the replica would have to wait for it before it drops anything. Series that began after the logs parted would stay unnamed.

**Test.** `shard.TestKnownADroppedWriteOfASeriesThatBeganInAGapIsKept`, expected to fail.
