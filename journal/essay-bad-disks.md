# A failed read is not a lost file

The first store treated any trouble with its disk as proof that its data was gone, erased that data, and asked its peers for a copy. That is safe only if the trouble is on one store. These bugs share one lesson:
erase nothing until a peer has shown that it has the same, and prefer moving files aside to deleting them.

## The log

Reads failed for 5 s on all stores. Each replica erased its log at the first error, and a restart then lost acknowledged samples (D5). A replica now stops Raft, tells its peers not to count on its log, and tries again at each tick. It gives the log up only after 2.5 s,
and only while every other voter reports a whole, readable log. Real damage so heals 2.5 s later. Two unreadable logs still stop the shard, but they keep their bytes.

On an overloaded machine, two stores then went on saying "cannot read the log" for a minute after reads worked again (CX5). Each round read up to 1 MiB of entries past every failure, so rounds took many seconds, and only a tick clears the damage.
A read now ends at its first failure. The logs fit this explanation, but we did not reproduce the minute.

A start had the same flaw in two forms. A segment that gave EIO made the store exit at every start (D9). It now tries each second, asks its peers from the third try on, and sets its log aside once all of them show theirs. Stores that all have the fault answer no call,
so none gives up its log, and each exits after 60 tries. And a bad checksum made `wal.Open` cut the log at once, so three stores that misread their logs at one start deleted acknowledged samples (DX6). The files now go to `set-aside` by hard links, and the store cuts a copy.
That needs room for one segment. A bad last batch cannot be told from a torn one, and is still dropped with no copy.

Two bugs needed no failing read. With one closed segment deleted, removing it failed for ever, and the log grew until a restart (CX3). And in one simulated seed, a restart erased a sound log (HX8): a catch-up had dropped some uncommitted entries,
and replay took those that were left in a later segment for a log whose start was missing. A first fix recognised them by their terms, and missed those of a later term. A log without entries now writes a record of three bytes that says so (log format 4).

## A failed sync stays failed

Linux keeps the pages of a failed sync readable and counts them as written, so a later sync succeeds without them. On ext4, over a device that refused writes for a moment, a new process replayed such a batch and appended others. After a remount the log was damaged at that batch,
and all that followed was cut off (DV2). Stores that share failing storage would all lose the same writes. The log now cuts such a batch off at once, and a start drops the last segment from the page cache before it reads it. After a kill, ext4 may then refuse
those pages until it is mounted again, and the log counts as unreadable.

A download deletes a file whose sync has failed. One that is killed in that very sync is still resumed, and we left it so: its bytes are right while in memory, fail their checksums afterwards, and exist on the source. In the log, the later writes existed nowhere else.

A plainer omission was that `topology.yaml` was synced and renamed, but its folder was not. A power cut after `fanout restore` left a cluster without one (DV3).

## Damaged samples

One bit in a file that all three replicas shared marked all three as damaged, and the shard stayed down even with the good file put back (D12). One mark stood for both damage and an abandoned history, and only a peer's snapshot cleared it. Damage now has its own mark.
While no peer is sound, the replica keeps its log, verifies its checkpoint every 5 s, and reloads it if it passes. Meanwhile the store's shared log is not cut.

Each new step could be interrupted, and each interruption was a bug:

- A reload that was cut short left links without a manifest. That counts as damage, and each damaged folder replaced the one before, so the next start deleted the only real files (DX4).
- With that mended, a kill could leave an old `shard-N.damaged` for ever. When the newer folder later lost its manifest, it passed for an interrupted reload, and was erased in favour of the old one (DY1). A start now erases neither.
- A crash in the refill of an empty disk also left files without a manifest, which were set aside for an operator while the whole shard was fetched again (GU3). An empty replica now saves an empty manifest first.
- A replica that had lost a file could never set its data aside, because the snapshot failed at the missing file (DX5). It now links what is left.
- A store that was killed while it deleted a shard that had moved kept the files for ever (DX7). A start finishes that, unless it has found the log damaged.

A checkpoint that kept failing was only logged, while the store stayed ready and its log grew to 654 MiB (D11). It now fails `/-/ready` and `fanout status`. The log is still kept, since it has that disk's only copy of those samples.

## Folders in the wrong place

With two shards' folders exchanged, a replica said "catching up with the leader" without end, and by our reading `fanout recover` would have taken those files for the shard (DV4). So a checkpoint got its shard's number. The same then happened with a folder of an older cluster (DU3),
so it got the cluster's name too. No answer was wrong in either case.

The check came at the end of loading, and that was too late (DU2). When folders were exchanged on all three running stores for 15 s, a reload had already adopted the other shard's past. Two replicas of each shard replaced their sound manifests by empty ones,
and the shards stopped until `fanout recover`. The owner is now checked before anything is loaded. A folder that has lost only `identity.json` used to be refused, and is now set aside and refilled (S16).

## Limits of the operating system

| What ran out | Fix |
| --- | --- |
| Stores with 100 shards ran out of mappings before day 720, and died (D3) | Idle blocks are unmapped beyond half of `vm.max_map_count`. Reads that need over three quarters at once get a 503 that names it |
| After 500 million ids, all forgotten, a shard took 298 MiB of heap for ten series (D13) | Tables by id have two levels. That shard keeps under 4 MiB |
| With 4 GiB of distinct labels, the same merge would fail after every flush, since offsets have 32 bits (DX1) | A merge takes at most 4 GiB of files |
| A flush with samples of more days than the process may open files always failed (DX8) | A day's file is opened when its buffer of 128 KiB is first full |

A single second without file descriptors left three shards in mid-move for good, though it lost no sample. The topology file had counted as seen although it was not read (CM1). With that mended, the same mix of faults failed one step later, in opening the new shards (CM2):
the store retried only shards whose configuration named it, and a leader names only a store that holds a replica. Both steps are now retried. The retries in turn left an empty copy in `set-aside` each time that a folder could not be renamed (BQ4), so that is removed if nothing has moved.
