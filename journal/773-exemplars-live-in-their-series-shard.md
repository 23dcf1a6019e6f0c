# Exemplars live in their series' shard

**Problem.** Each query node kept the exemplars that it was sent ([353](353-keep-exemplars-on-the-query-nodes.md)). They were missing while it was down (K24), and in no backup. Every deletion had to reach each node, or be worked out later from
serials and milestones ([465](465-an-exemplar-knows-which-series-it-came-with.md)), and that still left FB2 and WH7.

**Choice.** They travel in the log entry that has their series' samples, into a ring that is one part of the shard's state. So a deletion, a split, a snapshot and a backup each deal with them in a few lines.
A request without exemplars pays a nil check for each batch. A read asks one replica of each shard.

| Question | Options | Choice |
| --- | --- | --- |
| Where in the entry | a kind of record; a list in the header | The header. Every reader of records, and the counts and limits of samples, would have had to skip a new kind |
| Where on disk | files of their own; the checkpoint's state | The state, which snapshots and backups already carry. Each checkpoint writes the whole ring, so the setting has a ceiling |
| The ring's size | a share of each store's memory; a setting | A setting, so that replicas agree. A store still caps it at 1/32 of its limit: no other decision reads the ring, so a small store may safely keep fewer |
| An exemplar without a series | keep it, as 0.3.0 did until the next deletion; drop it | Drop it, as Prometheus does. No deletion could find it, which was FB2 |

**The upgrade.** A shard at version 3 cannot take them, since 0.3.0's replicas would not. So a query node still holds them until then, in the same kind of ring, checks them by serial, and saves them in 0.3.0's format. After `--finish` it writes them as an ordinary request.
That is all in `ingest/exemplars_v3.go` and `storage/exemplars/folder_v3.go`. The appending of each request's exemplars, the milestones and the drop by selector are gone.
So until the finish, a crash loses the last few seconds' exemplars, and those of a series that a restore has lost may stay.

**Measured,** once, with five nodes and the client on three shared cores. With an exemplar on every sample, the cluster took 74,000 and 86,000 a second, against 400,000 and 371,000 samples without (limits of 256 MiB and 1 GiB), and no write failed.
The stores' anonymous memory did not rise by over 6 MB. A full ring of 8 MiB made a manifest of 3.3 MB. A store that was refilled from an empty disk then gave the same answer as its peers had.

**Wrong guesses.** A fixed default would have lost exemplars at the upgrade, since a query node of 0.3.0 holds up to 512 MiB, and the setting cannot be raised before the finish. So the node that moves them raises it first.
We also expected serials to go too. But a query node of 0.3.0 asks the stores for them, and fails its reads of exemplars and its purges without an answer.
