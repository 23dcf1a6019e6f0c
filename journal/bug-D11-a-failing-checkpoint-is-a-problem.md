# D11: a failing checkpoint makes the store unready

**Showed.** One shard's checkpoints failed, and the store's log grew to 654 MiB while it was ready.

**Cause.** The failure was only logged.

**Fix.** It is the replica's problem until a checkpoint succeeds, so `/-/ready` and `fanout status` fail and name it. A folder that has gone is damage, and heals (D10). The log is still kept, since it has the only copy of those samples on that disk.

**Test.** `TestAStoreWhoseCheckpointsFailIsNotReady`.
