# Q5: a query node notices when a shard's log does not continue what it has heard

**Showed.** All stores were put back from copies. A running and a restarted query node still served a lost sample 35 s later.
**Cause.** A cached step was valid unless a change had a later stamp, and old copies report no change at all.
**Fix.** Each entry carries a random number that its proposer drew when it loaded its state. A run with one number is an era, and a shard's state has the ids and lengths of its last 32 (`feed.Timeline`).
A report agrees if either timeline reaches the other's end. If not, and that log commits while the known one does not, the node forgets its safe times, seals and changes, and begins a new generation:
entries, files and flights of the old one are dropped, and running reads get 503. A cache file has the end of each log, and is used only if the logs reach those.
**Test.** `shard.TestAnOldCopyNeverReachesWhatItHasLost`, `feed.TestANodeForgetsWhatTheLogNoLongerHas`, `cache.TestAFileIsUsedOnlyIfTheLogsContinueIt` and `TestANewGenerationHasNoEntryFileOrFlightOfTheOld`.
**Cost.** 8 bytes an entry, up to 400 a replica in each report, and about 10 a shard in each cache file. Formats change. Files are loaded only once all shards have been heard.
A node, or a file, that misses 32 elections of one shard loses its cache. The seal that a running node reports moves back with the shard's.

**A write that was read but not heard of.** Reads run up to a poll ahead of the feed. Copies from within that poll continued all that the node had heard, and its cache kept a sample that they lacked.
So each reply, also from another query node, says how far each log had got after the read. The node keeps those ends until the feed reaches them (`feed.Frontier`), writes them into its files, and forgets if a log goes on without one.
Spoiling all unsealed steps whenever a shard's stores have all restarted was the other way. It would cost the cache at every power cut, and miss a backfill.
**Test.** `query.TestOldCopiesTakeAWriteThatWasReadOutOfTheCache`, `feed.TestANodeForgetsWhatItHasReadIfTheLogGoesOnWithoutIt`, `cache.TestAFileIsUsedOnlyIfTheLogsHaveWhatWasReadButNotHeardOf`.
**Cost.** About 11 bytes a shard in each reply.
