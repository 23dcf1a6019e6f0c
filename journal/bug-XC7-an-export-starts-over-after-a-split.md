# XC7: an export starts over after a split

**Found by** a model that tested cold days.

**How it showed.** After `fanout resize` the same command wrote every day again: 6 blocks became 12.

**Cause.** The record of progress is named by a hash of all shards' histories, and a split adds one.

**Fix.** A split only appends shards, so the export also looks for its record under the name of each shorter list, and renames it. Records of the last release are thus still found. An import no longer takes a split for a restore, and an export now fails if a shard is restored during it.

**Cost.** A shard that splits off and is restored between two runs goes unnoticed.

**Test.** `TestAnExportGoesOnAfterASplit`.
