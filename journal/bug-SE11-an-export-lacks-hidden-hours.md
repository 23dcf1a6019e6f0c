# SE11: an export lacks hidden hours silently

**Found by** a model that read the seams, and one that then showed it.

**How it showed.** After a restore of one shard, the export wrote 2,160 of 4,800 samples, said that it was finished, and recorded a partial day as done.

**Cause.** Remote read had no way to carry the warning that queries get. `import --from` had the same flaw.

**Fix.** Remote read puts the warning in the header `Fanout-Hidden`. The export fails on it, at its start and in each read. An import from such a server fails at its start.

**Cost.** One more request a run.

**Test.** `TestHoursThatOnlyARestoredShardHasAreHiddenUntilAccepted`.
