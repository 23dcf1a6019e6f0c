# Replication and disks

## In force

- [037](../037-repair-the-disk-then-run-plain-raft.md) Repair the disk first, then run plain Raft; and make a silent voter a learner
- [002](../002-one-raft-group-a-shard.md) One Raft group a shard, one log a store, and a safe time for reads
- [038](../038-keep-the-member-id-across-disks.md) A store keeps its member id, whatever its disk
- [148](../148-prove-a-disk-current-by-marks.md) Prove a disk current by marks in shared memory
- [425](../425-parting-marks-pass-once.md) Put marks on the disk at a clean stop, and let them pass once
- [730](../730-a-process-that-wakes-heeds-its-peers.md) A process that wakes out of date heeds its peers
- [731](../731-hold-a-poll-to-the-marks.md) Hold a poll to the marks, and keep receipts in shared memory
- [732](../732-keep-what-a-replica-drops.md) Keep the samples that a replica drops, as requests to backfill
- [032](../032-stop-on-the-evidence-of-a-commit.md) Stop for two bad disks on the evidence of a commit
- [036](../036-ask-every-voter.md) A voter that starts asks every other, even of four
- [025](../025-fence-late-copies-and-leavers.md) Fence late copies of a batch, and replicas that were dropped unawares
- [029](../029-remember-leavers-in-the-roster.md) Keep a dropped replica in the roster until it says that it has stopped
- [040](../040-archive-what-a-replica-lacks.md) Archive the entries that an absent replica lacks, and let it pull them
- [041](../041-copy-a-snapshot-file-by-file.md) Copy a snapshot file by file, and keep the copy's state in its folder
- [092](../092-let-the-log-join-before-the-samples.md) Copy entries one way and files one way, and let one of two voters join before its samples arrive
- [204](../204-skip-terms-after-a-full-restart.md) Skip at least 16 terms after a full restart
- [039](../039-search-every-placement-of-faults.md) Search every placement of a few faults, over the real core
- [1230](../1230-stores-compare-whom-they-have-met.md) Stores compare whom they have met

## Replaced, wholly or in the main

- [009](../009-ask-both-peers.md) A replica that starts asks both peers how far it had got

## What the bugs taught

- [Believe no byte from a disk until it is verified](../essay-verified-reads.md)
- [A failed read is not a lost file](../essay-bad-disks.md)
- [Delete a replica only on proof that another has its writes](../essay-deleting-replicas.md)
