# XP1: `--finish` hid imported history

This is also XZ7.

**Found by** a model that tested upgrades, and one that followed leads.

**How it showed.** Retention was raised and history imported under 0.3.0 or 0.2.0. From the finish on, equal queries counted 90 or 240 of 240 samples, and warned of a partial restore that never was.

**Cause.** Query nodes compare how far each shard has ever deleted. Older checkpoints lack that, so each replica inferred it, and came out too low where a backfill had reopened those hours. The feed took whichever replica had spoken last.

**Fix.** The feed takes a shard's highest value. In a cluster that was founded before version 4, a difference is believed only with evidence of a partial restore: some shards restored and others not, and at version 3 no backfill into the hours.
The rise to version 5 settles the rest by `PartialBefore`, so the wrong values that version 4 has saved do no harm later. The hours show again as soon as all stores have the new binary.

**Tried on paper.** A better inference cannot help a cluster that has saved the wrong one, and a reopened shard's state equals that of one restored from before the deletion. Believing only restores that this build has seen would show the real partial restores under version 4.

**What is left** is [YH2](bug-YH2-an-old-clusters-partial-restore-shows.md).

**Tests:** `TestOnlyEvidenceOfAPartialRestoreHidesHoursOfAnOldCluster` and `TestAShardLacksTheMostThatAnyReplicaKnowsOf`.
