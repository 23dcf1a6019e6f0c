# UW4: a restored shard 0 shows hours that the others have deleted

The check below has been replaced, and the rest fixed, by [770](770-read-as-far-back-as-every-shard-is-whole.md).

**Found by** a model that tested upgrades and restores. A query got 200 with 292 of 600 series.

**How it showed.** Retention deletes some hours. Shard 0 alone is restored from a backup that has them, and retention is raised within a day. Queries of those hours then saw only the restored series. 0.2.0 deleted them at once.

**Cause.** Shard 0 decides the floors, so it follows none, and a restore takes its own back.

**Fix.** Before a raise, the query node asks each leader how far it has deleted and, if its shard has ever been restored or recovered, how old its samples are. The first fix asked too little: see WT1, WT2 and WT3.
A raise that would show hours which only restored shards have is refused. The error names the longest retention that is allowed, which brings back all that every shard has. Nothing is deleted for it.

**Still open.** Retention may already cover those hours when a shard is restored. Queries of them then see only the restored shards, as in 0.2.0. That is the state between two steps of the remedy for a retention that was too short ([UW1](bug-UW1-a-restored-shard-obeys-old-floors.md)).
A raise also passes if no other shard's leader answers within 2 s, since a raise may be urgent.

**What failed.** `Settings.Succeeding` took the other shard's floors, and shard 0 followed them. That passed the test of what is open, and failed `shard.TestRestoringShardAfterShardUndoesATooShortRetention`: an operator who restores one shard after another, to get those hours back, loses them again on all. After the first shard, the cluster cannot tell which of the two is meant.

**What was rejected,** by reading. Shard 0 could obey only the floors that retention has expired anyway, as the other shards do. But that loses the hours for an operator who restores every shard and raises retention last.

**Cost.** A new call, `expiry`. A raise makes one more round trip to each shard, and waits up to 4 s beside stores of 0.2.0. Where shard 0 was ever restored, a shard that was down across one raise can limit a second raise for about a day.

**Tests.** `store.TestARaiseShowsNoHoursThatOnlyARestoredDecidingShardHas`, and for what is open `shard.TestKnownARestoredDecidingShardShowsNoHoursThatTheOthersHaveDeleted`.
