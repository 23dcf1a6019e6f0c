# TN10: the purge misses the index of a split's other half

**Found by** a model that tested tenants and deletion.

**How it showed.** After a resize from 3 to 21 stores, a series was deleted and purged. Index files of another shard kept its label.

**Cause.** After a split, a segment was rewritten only if a quarter of it was forgotten.

**Fix.** `Forget` and `Inherit` begin a purge, as `Erase` does. Checkpoints note it, so a restart or a copy on another store goes on with it at once.

**Cost.** A split rewrites every segment that has a series of the other half, and `clean_tombstones` waits for that.

**Tests.** `TestBothHalvesEndTheirPurgeWithNoFurtherWrite`.
