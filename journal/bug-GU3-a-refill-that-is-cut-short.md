# GU3: a crash in the refill of an empty disk left a copy for an operator

**Showed.** With real processes, as a result of GV2. A store on an empty disk was killed while it linked a snapshot's files into place, which includes a sync of each.
At its next start it set those files aside, and fetched the whole shard again.

**Cause.** Files without a manifest pass for damaged samples, and no log vouched for them.

**Fix.** An empty machine saves an empty manifest first. What a crash leaves beside that is deleted at the next start, as is a manifest that is not yet in place.

**Test.** `shard.TestARefillThatIsCutShortLeavesNoDamagedSamples`.
