# IM1: a standby's wait took more memory than it was charged

**Showed.** With its copy in a checkpoint a wait took 156 to 218 bytes, and was charged 128. A target took up to 360 for 320, and the count of a job or metric up to 41 for 32.

**Cause.** Waits had grown ([IU1](bug-IU1-a-wait-learns-from-each-sender.md)), and a map that has just doubled fills under half of its slots.

**Fix.** The map holds pointers, and the charges are what was measured with eight senders: 240, 624 and 42 bytes.

A series is still charged 384 bytes. Its heap is 346 for a pair, and 506 once four senders have each held it; a checkpoint adds 70 to 160. A charge for the worst would refuse over a third of the series that fit today.
Stores of 256 MiB that were filled with the worst peaked at 214 MiB, beside heavy queries.

**Test.** `shard.TestWaitsAndTargetsTakeWhatTheyAreCharged`.

**Cost.** A shard that is short of memory has room for about half as many waits, and beyond them standbys start series at once.
`TestARunawayLeavesOtherJobsRoomForElections` had passed by one series, and failed in 10 of 13 rooms near its own: in batches of 100, one shard's runaway gets ahead of the others'. It now sends batches of 20, and holds in all 13.
What failed was room for the runaway job's other metrics, as it had in 11 of 14 rooms before. Other jobs have room in batches of 100 too (`TestARunawayInLargeBatchesLeavesOtherJobsRoom`).
