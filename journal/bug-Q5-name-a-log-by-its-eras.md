# Q5: a query node notices when a shard's log does not continue what it has heard

**Showed.** All stores were put back from copies. A running and a restarted query node still served a lost sample 35 s later.
**Cause.** A cached step was valid unless a change had a later stamp, and old copies report no change at all.
**Fix.** Each entry carries a random number that its proposer drew when it loaded its state. A run with one number is an era, and a shard's state has the ids and lengths of its last 32 (`feed.Timeline`).
A report agrees if either timeline reaches the other's end. If not, and that log commits while the known one does not, the node forgets its safe times, seals and changes, and begins a new generation:
entries, files and flights of the old one are dropped, and running reads get 503. A cache file has the end of each log, and is used only if the logs reach those.
**Test.** `shard.TestAnOldCopyNeverReachesWhatItHasLost`, `feed.TestANodeForgetsWhatTheLogNoLongerHas`, `cache.TestAFileIsUsedOnlyIfTheLogsContinueIt` and `TestANewGenerationHasNoEntryFileOrFlightOfTheOld`.
**Cost.** 8 bytes an entry, up to 400 a replica in each report, and about 10 a shard in each cache file. Formats change. Files are loaded only once all shards have been heard.
A node, or a file, that misses 32 elections of one shard loses its cache. The seal that a running node reports moves back with the shard's.

**What stays** (`cache.TestKnownOldCopiesLoseAWriteThatWasReadButNotHeardOf`). The node judges by what it has heard. If copies were taken within the last poll (400 ms) before it lost touch, it may have read a later write and keep it. `recover` and `restore` drop all earlier eras, so they have no such gap.
