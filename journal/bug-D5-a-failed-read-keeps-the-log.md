# D5: a failed read keeps the log

**Showed.** Reads failed for 5 s on all stores. Replicas erased their logs, and a restart then lost acknowledged samples.

**Cause.** Any error in reading an entry made the replica forget its log at once.

**Fix.** The replica stops Raft, as after a failed write, tells its peers not to count on its log, and tries the entry again at each tick. It gives the log up only after 2.5 s of that, and only while every other voter reports a whole log that it can read.

**Test.** `TestReadsThatFailEverywhereEraseNoLog`, `TestABriefFailureOfReadsErasesNoLog`, `TestAnUnreadableLogIsGivenUpOnlyWhenAllPeersHaveTheirs`.

**Cost.** A log that is really damaged heals 2.5 s later. Two that stay unreadable stop the shard, as two erased ones did, but keep their bytes.
