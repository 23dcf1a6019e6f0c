# XP3: `--finish` dropped exemplars

**Found by** a model that tested upgrades.

**How it showed.** 55,280 of one histogram's 90,000 exemplars were left after the upgrade from 0.3.0, with no warning.

**Cause.** A query node raised `--exemplar-memory` by the mean shard's share of what it held. A target's buckets share one shard.

**Fix.** It sizes the fullest shard, and warns if that needs more than the 64 MiB that it may set.

**Test:** `TestTheFullestShardGetsRoomForHeldExemplars`.
