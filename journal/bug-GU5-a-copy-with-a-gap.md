# GU5: a copy whose log begins beyond its samples loads only the samples (mended in part)

**Showed.** In simulation. A replica's samples are older than the start of its log, as in a catch-up, or when only they were put back. Just then it gives way. The copy's log has its last writes, but a store that starts on the copy drops them.

**Argument.** An entry cannot be applied without all that came before it, since it names series by the ids that those gave. The entries in between were cut only when the samples or a peer had them, so
that peer must have lost them too. Nothing is erased: the copy's log has the later entries until a store starts on it. To apply them across the gap would give new series the wrong ids, and so store samples under other labels.

**Fix.** If the store's own archive has all of those entries, as when a peer lacks them too, the copy's log begins with them. That mends nothing on a shard that was healthy, whose archive is empty.

**Cost.** Such a copy is larger by those entries, and the store's other shards wait while they are written.

**Test.** `replica.TestACopyHasTheArchivedEntriesThatItsSamplesLack`; `TestKnownACopyLoadsALogThatBeginsBeyondItsSamples` is expected to fail.

**Fixed** by [732](732-keep-what-a-replica-drops.md), for the series that the copy can name (`replica.TestTheWritesOfALogThatBeginsBeyondItsSamplesAreKept`).
