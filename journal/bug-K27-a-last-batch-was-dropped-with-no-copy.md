# K27: a log's last batch that failed its checksum was dropped with no copy

**Found** by a model that read [the essay on bad disks](essay-bad-disks.md).

**Showed.** With one bit flipped in the last batch, a start cut that batch off, kept nothing and counted its log as whole. On two stores, beside a third that lagged, acknowledged writes would be gone unnoticed.

**Cause.** Any bad last batch was taken for a write that a crash had torn.

**Fix.** Only a batch that is cut short, or all zeros, is dropped so. For any other, the log is first set aside, as for earlier batches. If the store's marks show that the batch had been synced, the log also counts as lost, so two such stores stop the shard.

**Not chosen.** To count the log as lost without marks. A power cut can tear the last batch of all three stores, and must need no operator.

**Cost.** A power cut can leave a copy in `set-aside` that nobody needs. Such a store takes no writes until it has room for one segment.

**A first version** refused to start without that room, as a model that read it suspected. Now the store reads the sound part, and makes the copy before its next write.

**Test.** `store.TestALastBatchIsKeptUnlessItWasCutShort`, `wal.TestATornLastBatchOnAFullDiskStopsOnlyWrites`, `replica.TestALastBatchThatAMarkCoversIsNotTakenForTorn`.
