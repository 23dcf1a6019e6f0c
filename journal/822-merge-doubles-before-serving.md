# After going back, raise an epoch and merge doubles before serving

## Problem, and how we knew

Placement rests on two things that stay true for good: a shard's word that it lacks some kin, and shard 0's rows. A restore or a recovery breaks both. We reasoned out these cases, and each now has a test in `internal/store/catchup_test.go`:

1. A restored shard has a series again that was deleted, and has since begun elsewhere.
2. One backup has a series twice, since it copied one shard before the deletion and another after the new beginning.
3. The restored shard has an old fence, and takes a series from a query node with an old row.
4. A query node holds an "absent" from before the restore, which has made it false.
5. A restored shard 0 decides a key's first window again, while a paused query node holds the one that it has forgotten.
6. A restore loses a series, which begins elsewhere. Then the restore is undone.
7. All of a shard's disks go back without any command.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A deletion or an expiry leaves a lasting mark, so that a series returns to its old shard | Mends 1, 2 and 4. But the marks are one for each series that has ever ended, for ever. It does nothing for 6, where nothing was deleted |
| Make backups consistent | Mends only 2. Most restores are of a few shards |
| Let reads tolerate doubles | Every pushed-down join and `histogram_quantile` would need to know |
| After going back, repeat each row's newest window, so that old answers are void | Needs no new number. But a restore of all shards adds a generation for each of them, and it does nothing for 5 |
| **An epoch, and a merge before the shard serves** | Chosen |

## Choice

[The docs](../internal/store/shard/PLACEMENT.md#placement-after-going-back) have the steps. The epoch mends 3 to 5, and the merge 1 and 2. The model of the query nodes' protocol came to the same epoch by itself.

**The shard that has gone back gives, and the other takes.** The giver serves nobody, so its series stand still, while the taker may be in use. When both have gone back, each might give to the other and then drop all.
So the entry that drops is void if the shard has taken any record since it read its series. An order by shard number only spares them the retries.

**The state says for which history the shard has caught up,** by the number that each log entry already has. So a restore writes no flag, and backups of earlier releases need nothing.
The price is that a shard which was ever recovered catches up once when windows are first turned on, and serves nothing for that moment.

**6 and 7 leave no trace in the shard's own log.** So each shard tells shard 0 of its histories and deletions, and asks for them after all its replicas have restarted. Reads wait for that one call, and need shard 0 anyway.
We first had only shard 0 keep these notes. But its stores also hold shards 1 and 2, and all three go back together. So shard 0 leaves its own with every shard, and has all catch up if it is behind.

We thought of catching up in full after each restart of a whole shard, which needs no notes and misses nothing. It would have every store dial most others at each start of a cluster, and writes would wait for that. It was not tried.

## What it costs

A recovered shard takes no writes until shard 0 and its keys' other shards have leaders, and a recovered shard 0 until all have. A handover needs all three replicas of the taker, as any backfill does.
Catching up reads the labels of each of the shard's series about twice. We restored all of `medium`, seeded with windows on 24 stores, on four cores. In that one run the last shard had caught up 0.8 s after the last replica was running, with nothing to hand over.
It has not been timed on hundreds of stores, where each may have to dial most others.

## What is still open

[930](930-promise-absence-only-after-telling.md) has since closed what follows.

A shard whose disks all go back without a command notices a missing history or deletion, but not a missing expiry. The revived series is hidden, and goes once the shard hears of shard 0's floor. A write that comes before that keeps it alive beside its double.
Telling of each expiry would cost each shard a call and an entry of shard 0's every hour. Comparing floors instead would have shards catch up after any restart that spans an hour's end.
A deletion that the shard had no time to tell of is missed in the same way.

## What failed

- **Every handover hung at first.** A store hangs up after a call to another shard, and the transport then refused to dial for 100 ms, as if the peer were down. The settings' call always came just before ours. A link that was hung up is now dialled at once.
- **A young shard answered before it had asked.** We held back reads only if the checkpoint had rows, but they may be only in the log. The tests' watch for doubles caught that in some of eight runs. Now every replica with rows waits, also in a new cluster, unless it was serving when they began.
- **Two deadlocks were found by reading.** Shard 0 waited for a shard with doubles, which waited for shard 0's rows. So shard 0 answers as soon as it has gathered them. And the settings must flow while a shard serves nothing else.
