# OP8: `restore` leaves out a shard that has split off since the backup

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** Three new stores lost their disks after a growth. Each restore succeeded, and every query then got 503. In the mirror case, a restored parent refused to start beside its live child.

**Cause:** `restore` counted on the parent to split again, which a parent that runs on never does.

**Fix:** `restore` makes the topology's later splits itself, with the machine's own `Bear` and `Shed`, at the snapshot's index. Every store derives the same births, so the seeds agree. A fork now overlaps another shard only if it lacks a split of the same hashes, whichever birth made it.

**What failed, or was rejected:** Making only the missing child was rejected: in a rollback of all stores, the parent would then find a child that it had not borne. A refusal was rejected too, since `restore` cannot tell the two cases apart.

**Cost:** A store fetches a snapshot once for each of its shards that descends from it. A restored parent no longer gives its child to stores that were not restored, so if the disks were lost before a planned split was made, the child's stores must be restored too.

**Test:** `TestThreeLostStoresAreRestoredAcrossSplits` in `internal/store`.
