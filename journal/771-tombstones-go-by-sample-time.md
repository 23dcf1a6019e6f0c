# Tombstones go by sample time

**Problem.** A write that a proxy held across a deletion brought its series back ([K6](bug-K6-fence-writes-from-before-a-deletion.md)). It has the same bytes as a sender who means to write the series again, so no fence by arrival can tell them apart.
That argument assumed that remote write may store a deleted series again at the same times. Prometheus does not allow it, and Fanout has backfill for it.

**Choice.** A deletion leaves each series' hash and last sample time in the shard's state, until the seal passes that time. Remote write gets 400 up to it. The hash leaves out an HA sender's hidden label, so it stops the other sender's copy too.
The cluster's rules get no error: an evaluation that is made again leaves the deleted times deleted. A sample pays one comparison, unless it is that old and its series began after a deletion.

**The bound.** The usual reason to delete is a runaway label, so millions of series may have unsealed samples.

| When 65,536 tombstones are not enough | Why not, or what it costs (none was measured) |
| --- | --- |
| Keep them all | 20 bytes a series in every checkpoint's manifest, and twice that in memory |
| Refuse the deletion | It worked in 0.3.0, and is most needed just then |
| Forget the oldest | The promise would hold only for small deletions |
| A sketch of latest times, by hash | It fills up, and then refuses every tenant's late samples |
| 503 for what may be deleted | A sender would resend until the seal passed, with its whole queue behind |
| **Share one by job and metric, then by tenant** | It also refuses a series of that metric that begins after the deletion, with a sample from before it. Older series are never affected |

To delete 900,000 active series from three shards took 0.9 s, once, on three shared cores, and the slowest write beside it 0.7 s. All 30,000 samples that were then sent again got 400.

**Wrong guess.** We expected tombstones to replace the fence (`ingest/fence.go`, `shard/deleted.go`). They do not cover a held backfill, which the fault `deletions` sends throughout; a rule's evaluation that began before the deletion; or a held write whose samples are newer than any that were stored.
Each would bring the labels back. A refused write also puts its labels in the log, which the fence prevents. So the fence stays, and answers first, with 503.

**Still so.** A *deletion* that a proxy holds takes the series that exist when it arrives, as in Prometheus.
