# Keep the samples that a replica drops, as requests to backfill

## Problem, and how we knew

After two old disks, a latest folder that is put back alone had its last write overwritten ([GM2](bug-GM2-a-folder-that-is-put-back-loses-its-last-write.md)). A copy whose log began beyond its samples could not load that log ([GU5](bug-GU5-a-copy-with-a-gap.md)).
No store can tell such a write from a deposed leader's. That argues against judging it, and not against keeping it.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Set the whole replica aside | An ordinary power cut would leave a copy of a shard, and a full store could not rejoin |
| Keep the raw entries, and name their series later | The numbering may be another history's by then, and samples would get wrong labels |
| Write a TSDB block for `fanout import` | The import chooses among senders and checks labels, which is not wanted here |
| **Name the series before the drop, and write remote write requests** | `curl` sends them to `/api/v1/backfill` |

## Choice

An entry names a series by its id only once the entry that created it is committed, and that commit index is saved with it. So the replica first applies what it knows to be committed, and its own index then has every name.
Only a replica that no mark proves current keeps anything, so a kill leaves no files. A replica that cannot write them drops nothing, and tries again each second.

On real processes, a leader's last write of five old series and a new one came back whole by the [documented step](../docs/runbooks.md#writes-that-were-dropped), and `clean_tombstones` deleted the files.

**Cost.** A repair that must overwrite entries waits for the replica's own replay. A power cut can leave a few small files, which stay until an operator or a purge deletes them.

**What is left.** A series that began after a GU5 copy's samples end has no name there but in its first entry. Nor has any, if those samples are damaged, or have taken entries from a peer. The log line counts such samples.
