# Name a late sender's labels in the feed, and read only its series again

This adds to [016](016-cache-steps-until-a-write-touches-them.md) and [109](109-let-a-computation-outlive-its-clients.md). Stores once kept such partials
themselves ([027](027-keep-what-is-settled.md)), and [055](055-run-every-operator-over-small-batches-of-rows.md) removed that.

## Problem, and how we knew

One region in twelve writes 20 minutes late, and every step that it touched was computed again from all series. We logged each fragment with the stores' price for it,
and with why the cache had asked. This is `medium`, with `--writes long --rule-rate 20 --incident none`, in thousandths of a core. `day` is 120 s after 150 s of warm-up, and `week` is 60 s after `--prime`.

| Why | `day` at 300 | Of that, fleet-wide | `week` at 600 | Of that, fleet-wide |
| --- | --- | --- | --- | --- |
| Steps that the late region touched | 1,070 | 388 | 455 | 70 |
| First fills | 566 | 162 | 602 | 56 |
| New steps | 412 | 115 | 0 | 0 |
| The newest steps again | 93 | 50 | 0 | 0 |
| Unaligned queries | 248 | 49 | 252 | 0 |
| Rules and look-ups | 178 | 33 | 131 | 1 |
| Among all these, computed ahead of a reader | 134 | | 71 | |

We did not count how much of the last row nobody used. The filtered queries' share is mostly the fixed cost of a fragment. The fleet-wide share grows with the series, of which `standin` has twenty times as many.

## Options

| | Late steps of fleet-wide panels, `day` | |
| --- | --- | --- |
| Nothing | 363 | |
| **Changes name their shared labels, and an aggregation keeps the partial of the other series** (`c041529`) | 180 | one pair of runs, side by side |
| The same, with the mends of [124](124-compute-no-step-twice.md) | 84, 60 and 66, against 373, 174 and 189 | three pairs; before the last two, scans had become cheaper |
| Only spare the queries that exclude those labels, and the rows of `by (region)` | not built alone: most fleet-wide panels group by something else | |
| Let stores say which series lag | not built: that changes with time and replica, and a label does not | |
| Joins too | not built: a late row of the build side may match a series that is on time, so the partial would have to know the signatures that it used | |

## Choice

A shard intersects the labels of the series in each late change, and the feed intersects those over the shards. A query whose selectors reject one of them is not touched. An aggregation of at least 250 series a shard
is computed twice, with `region="x"` and with `region!="x"`. The second partial is kept as an entry of the cache, for up to 24 steps more than were asked, and the feed judges it as it does any other. Merges are exact, so the bits are the same.

Changes are kept apart by each doubling of their lateness. Otherwise a late change would be merged with the timely writes to the same times, and lose its labels.

**It costs** about 300 lines, a look-up of labels for each late series in a batch, and a new shard format. A late write that comes only once makes two reads of more steps, where there was one.

**It does not help** joins, subqueries or `quantile`, nor while two senders that share no label are about equally late. The fleet-wide join was nearly half of the 180.
Nor does it help a job's panel that is rarely asked: that has late series, promise 2 wants them within 25 s, and its cost is the fragment's fixed one.

## What failed

Leaving the labels out of the checkpoint, to keep the format. Replicas then had different states after a restart, which a test refused.

Splitting only if no other write had touched the steps for a minute. The fault checker's calm is shorter, so it no longer caught a planted flaw. It is 20 s now, and the test requires that some answers were split.

## Wrong guesses

That one split would make a gap cheap. It halved it. The log then showed the same late steps read a dozen times in 20 s, which led to [124](124-compute-no-step-twice.md).
