# AE1: One moving lead fails a whole round of endings

**Found by** a model that [audited windows on ten machines](991-audit-cold-nodes-and-narrow-reads-on-machines.md).

**How it shows.** Series were deleted some seconds after a cut had healed, while up to 16 of 120 leads moved each second. All nodes were up. For over 10 s, writes with new series got 503,
"new ones can begin only once every shard has a leader to hear of that". Senders sent them again, and nothing was lost. Shard 0 logged that no attempt had succeeded in 10 s, and that the last had met a shard whose leader had just changed.

**Cause.** Shard 0 told all other shards of [endings](../internal/store/shard/PLACEMENT.md#placement-after-going-back) in one round. If one call failed, it began again with all of them, after a pause of up to 1 s.
So all had to have a leader during one round, which is less likely the more there are.

**Fix.** In `catcher.tell`, shard 0 asks a shard that has failed again every 100 ms, for up to 10 s of one round. That has not been run on separate machines.

**Test.** `store.TestShardsMayHearOfADeletionOneAfterAnother`.
