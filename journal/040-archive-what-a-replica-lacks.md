# Archive the entries that an absent replica lacks, and let it pull them

## Problem, and how we knew

A store's log was cut at 64 MiB, whoever still needed it. At a million live series that is about two minutes of writes, so a store that
was away for a reboot had to copy all its files again: about 200 GB in the real cluster. A review of `da280d1` found this by reading, and
a trial with a million series on each of three stores confirmed the rates: 66,700 samples a second, at 6.6 bytes of log each.

The review also found that one replica which waited for a snapshot kept the whole store's log from being cut, since all replicas on a store share one log.

## Options

Only the first and the last were built. The figures for the others are arithmetic from the rates above, which make 1.6 GB of log an hour.

| | What a store that was away for an hour receives | Why not, or why |
| --- | --- | --- |
| Copy a snapshot (`da280d1`) | everything | see above |
| Keep the write-ahead log itself for hours | what it missed | A start replays the whole log, and every entry has a slot in memory. So the peers of a dead store would restart ever more slowly, just when [037](037-repair-the-disk-then-run-plain-raft.md) needs them to be quick. One absent replica would also keep the entries of all other shards |
| Copy only the files that differ | often nearly everything | Each replica flushes and compacts on its own, so files written since the last copy differ even where the samples are the same |
| Have replicas write identical files, and copy the new ones | the hour's blocks, and any that compaction has rewritten | Flushes and compactions would have to go through the log, and a replica could no longer flush when its own memory is short |
| **Move cut entries to an archive, for each shard that has an absent replica** (`bc7c315`) | what it missed | Raft and a restart never see the archive, and losing it costs only a snapshot |

## Choice

Each replica reports the index after which it would need entries if it restarted now. Before a store drops a segment of its log, it writes
out the entries that some replica still needs, one file for each shard. A healthy cluster writes none (`TestAHealthyClusterArchivesNothing`).

The returning replica pulls entries from either peer, and applies them **without logging them**: they are committed, and it acknowledges nothing
meanwhile. When it has reached the peer, it saves its samples and starts its log again at that point, and Raft takes over. So the leader tracks no
transfer, and a catch-up resumes after a crash from the last checkpoint.

**It costs** the peers a second write of each entry while a replica is away, and up to a tenth of their disks. An archive gives way when the disk
fills, and the replica then [copies files](041-copy-a-snapshot-file-by-file.md). Replaying costs the returning store as much CPU as the writes first did.
For an absence of many days a snapshot is smaller than the log; the limit on the archive is the only thing that chooses between them.

`scripts/catch-up.sh DIR away SECONDS` measures it. `TestAStoreThatWasAwayFetchesOnlyEntries` holds that no snapshot is taken when the store was killed, cut off or
killed again half way, when both peers lost power, and when one peer's archive is damaged.

At `31fdb5e`, with a million live series and 4.8 GB on each of three stores, under all writes, 40 rules and 2 dashboard queries a second. One run each, on a
machine that other work kept full. The bytes are the kernel's count of all that the store received, the writes that went on included.

| Away for | Log that it missed | Received | Ready after | Its peak memory |
| --- | --- | --- | --- | --- |
| 10 minutes | 264 MB | 280 MB (1.06 times) | 9 s | 489 MiB |
| an hour | 1,586 MB | 1,674 MB (1.05 times) | 45 s | 515 MiB |

Afterwards its peers were paused, and its answers alone were exact.

## What a shared log needed

A replica that has fallen behind may hold entries which it does not know to be committed. Those cannot be cut, and would pin the oldest segment for every
shard on the store. They are now written again at the log's end (`TestASlowSnapshotHoldsUpNoLogAndIsCopiedOnce`).
