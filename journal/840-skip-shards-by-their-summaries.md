# 840: Skip shards by a summary that each replica derives from its series

## Problem, and how we knew

On 402 stores, four calls in five were for one job, and each such fragment went to 134 stores ([780](780-where-the-time-goes-at-full-size.md)). Windows put a job on few shards, but gain nothing until reads ask only those.
A census ([290](290-skip-shards-by-a-census.md)) cannot do that. It is as stale as a cached step, so joins, ratios, rules and strong reads may not use it.

## Options

Only the last row of each table was built. The others were rejected by reasoning.

| What says where a job is | For | Against |
| --- | --- | --- |
| The rows of windows | No work on the stores | A row names every shard that a job may ever have had, has no times, and is wrong for old data and after a restore |
| A summary in the replicated state | Replicas agree | A rule of `Apply` that can never change, a migration, and labels of deleted series in checkpoints |
| **A summary that each replica derives** | Right under any placement, and no format on disk | Replicas may differ for a while, so its version is a hash of its contents |

| How it stays right under writes | Cost |
| --- | --- |
| Note each sample's time under its key | A look-up for each sample, and a summary that changes with every entry |
| Keep a key's number beside each series | 2 to 4 bytes a series, and a touch of them for each sample |
| **Open a key's span when a series becomes active** | Nothing for a sample. The limits on series already tell when one does. A backfill looks at a series' key once for each hour of it |

| How it reaches query nodes | Cost |
| --- | --- |
| In a report, whenever the poll lacks it | Three copies of each, and forwarded reports would need them too |
| **Reports and read indexes name it, and a node fetches it once** | The shard is asked for one more round trip after each change |

## Choice

[docs/skipping.md](../docs/internals/skipping.md) has the rule. A pin carries the summaries that cover it, so there is one place that skips, `dispatch.Read.Asked`, and no kind of read is special.

A summary shrinks only by a review of all series. That takes 100 to 114 ns a series (`BenchmarkReview`, on a busy AMD EPYC), once an hour, at a quarter of a core.

What needs no series used to come from shard 0, which every fragment therefore asked. A fragment now names the shard that gives it. If no shard matches, any one is asked: evaluating at the root would save that call, but would be a second path.

Finding the shards, among 1,200 with 30 keys each (`BenchmarkShards`, one run):

| Selector | First time | Again | After one summary has changed |
| --- | --- | --- | --- |
| `job="a"` | 35 µs | 0.5 µs | 3.7 µs |
| `job=~"a.*"` | 660 µs | 2.0 µs | 17 µs |
| No job | 720 µs | 4.0 µs | 29 µs |

It costs a query node 32 bytes for each key of each shard, and up to 16 MiB of findings. Neither is charged to its pool.

## What failed

- Keys were first sorted by their text. The first look-up of a job then took 1,060 µs, nearly all of it to compare three strings at each step of 4,800 binary searches. They are now sorted by a hash of the job.
- The seeded race of reads with births, backfills, deletions and splits missed two planted flaws: a summary that lacks the pin's last entries, and one from after a deletion. Its replicas never trail far enough. `TestAPinHasOnlyASummaryThatCoversIt` sets those states up.

## Wrong guesses

- We meant to review at the end of each period of active series, taking that for an hour. It is 5 minutes.
- We expected to check cached steps only against the changes of matching shards. That was not built. Changes of all shards are already merged into one list of at most 512, so the check does not grow with the cluster.
  It would spare only a job that nobody writes to, or a backfill of another job. And a change can be newer than the summaries of the view's pin, or be the deletion of the very key, so it needs a second directory and a mark on deletions.
