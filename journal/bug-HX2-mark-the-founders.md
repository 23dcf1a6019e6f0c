# HX2: a folder from a second `init` is known by its mark

**Showed.** Two stores came up without their volumes and got `fanout init`. After a refused `recover`, the shard went on without 300 acknowledged writes.

**Cause.** Such a folder counted as a lost disk only while its term was 1.

**Fix.** `init` leaves a random mark, and the first leader commits the founders' marks with the identity. A folder with another mark is a lost disk until it has been repaired. A founder that missed the first election no longer is.

**Test.** `replica.TestAFolderFromInitIsALostDiskWhateverItsTerm`, `TestAFounderThatMissedTheFirstElectionIsNoLostDisk`.

**Cost.** About 15 bytes for each shard in each sync of the log.
