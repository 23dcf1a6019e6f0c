# Back up a replica's own files, and restore them as an old disk

## Problem, and how we knew

Three replicas do not protect against an operator's mistake or the loss of a site. A trial with real clients named the lack of backups among
the things that would stop a team from switching.

## Options

Only the chosen ones were built, so the tables have reasons and no numbers.

| What is copied | For | Against |
| --- | --- | --- |
| Samples, by remote read | no tie to the format on disk | decodes everything; a restore is a backfill of a month; backfills defeat "since last time" |
| **One replica's immutable files** | a snapshot is hard links, as for catching up; a file's name says whether the backup has it | compaction makes new files of old samples, so each is copied a few times; another replica has other files |

| Who copies | For | Against |
| --- | --- | --- |
| Each store, straight to the bucket | scales with the cluster | every store needs the bucket's credentials, and a folder would have to be mounted on all |
| **The command, through a query node** | one place has the credentials; a folder is any local one | all bytes pass one process. At 150 million series we estimate 0.8 TB a day before compaction's copies, which needs a fast link |

| A restored store's log | For | Against |
| --- | --- | --- |
| A founding log, as `fanout init` writes | simple | in the cluster that was backed up, it claims the first entry with later samples. A leader would apply all entries again on top, and series ids would diverge |
| **The snapshot's own place in the log** | it is just an old disk, which replication already handles | a new cluster needs the configuration replaced |

## Choice

The last of each. A backup first gets a read index from every shard, as a strong read does, so it has every write that was acknowledged before it began.
Shards are copied at different moments after that, so it may have part of a later request. The catalogue is written last, and is what makes a backup exist.

The third choice was unsafe after a rollback, and [091](091-fork-only-with-every-quorum.md) replaces it.

What would reopen it: a cluster whose daily change does not fit one link. Then the stores should upload.
