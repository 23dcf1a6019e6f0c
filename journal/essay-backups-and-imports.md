# Commands that reported success

A backup, a restore and an import are run unattended, and their exit status is all that anyone reads. Most bugs here exited with 0 after deleting or skipping data. Each had taken the absence of an error, or a name, as evidence.

## `--keep` deleted the wrong backups

| What happened | Fix |
| --- | --- |
| Two runs of `backup --keep 1` overlapped. Each deleted the files that the other had yet to put in a catalogue, and no backup could be restored (H5) | Each run writes a marker, and deletes only if it finds no other and the newest backup has all its files. Each copy of a file has its own key |
| After one backup with clocks a year ahead, each new one deleted itself, and `restore` took the old one (H6) | A name is the time, or a millisecond after the last name if that is later |
| A cluster was begun again under the same name, and its first backup deleted the only copy of the old samples (TX2) | A catalogue names each shard's root history, and a place with other roots is refused |
| Every file under `shards/` that no catalogue named was deleted, such as another cluster's backups (TX3) | Only files with a name that a run gives are deleted |

We rejected a lock for overlapping runs, since a paused run cannot be told from a dead one. After a run is killed outright, older backups stay for a day unless its marker is removed.

## Verify the bytes that you keep

A store verified a file only before serving its first piece, so later damage went into the backup (DX2). We had it verify again before the last piece, which reads a large file a third time. That was still a check of other bytes than those sent, and an empty file has no pieces at all.
With one block cut to 0 bytes, `fanout backup --keep 1` reported success and deleted the last good backup (DZ4). The command itself now refuses an empty file, and checks what it stores against the file's own checksums, holding 1/256 of each file to do so. If they fail, it copies another replica.

Backups could also harm the cluster, and the reverse. A snapshot lost its folder while a read was verifying a file by its path, which marked all three sound replicas as damaged for good (S1). The last read now deletes the folder.
And a forged reply could name a file `../../authorized_keys`, which the command wrote (S7). A name must now be one plain element.

## What a killed restore leaves

`fanout init` looked only for a log and `identity.json`, so it kept the shard folders of a killed restore, and that replica stored samples under other series' labels (D4, H4). It now refuses any `shard-*`.
`fanout restore` made the opposite guess: it took any samples without a log for a killed restore's, and deleted them even if it then failed (GU2). It now marks its folder with `restore.unfinished`, and refuses samples without that mark. The mark then stayed for good if a store was started on the folder, which brought the deletion back (GT4).
A store that starts now removes it too, and both sync the folder.

The manual itself restored into the parent of the store's folder. Every command succeeded, and nothing was rolled back (S13). A test now reads both paths from the manual.

## An import's progress

An import records what it has done so that it can resume. Five times it recorded what it had not done, or could not go on.

- **Behind a redirect** it stored 0 of 3,000 samples, since a redirect turns a POST into a GET and any 2xx counted (S8). `fanout settings` likewise changed nothing and succeeded. Now only a GET follows redirects, and each call wants the very reply that a query node gives, so `--url` must name the final address.
- **`--skip-refused` skipped series over a limit.** With the limit raised, a new run sent nothing, and 750 or 1,500 of 3,000 were stored (S9, I8). A reply now lists its reasons in `Fanout-Refused`. Only what can never be stored is skipped, and no progress is recorded in a block after a skipped sample.
- **That list left out samples that another HA sender had,** so the import advised `--skip-refused` and then stopped at the same place (IV1). We had it skip and count those. [Entry 172](172-an-import-stops-at-another-sender.md) returns to this.
- **After a rollback** it said that all was imported, with 0 of 100 series stored, because progress was kept under the cluster's name (S10). It is now kept under the shards' histories too, so an import does not begin while a shard has no replica.
- **A block whose `meta.json` had no `stats`** counted as finished after 0 series (DZ5). Prometheus serves such a block. The statistics now serve only the progress bar.

An import also stopped where native histograms overlapped remote write, because a Prometheus chunk pads a histogram with its neighbours' empty buckets and so it conflicted with itself (S11). Histograms that differ are now compared again without empty buckets.
