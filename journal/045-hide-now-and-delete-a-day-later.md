# Hide expired samples at once, and delete them a day later

## Problem, and how we knew

[044](044-let-shard-0-decide-the-settings.md) keeps a flag from shortening retention, but an operator can still type `3h` for `30d`, and three stores can boot with clocks that are a year ahead.
Expiry had one floor, which never moved back, and the next flush removed the files below it. There are no backups.

Reading that code showed two more faults. Forgetting any series started a new epoch, which empties a store's caches, so a cluster older than its retention would lose them all on every hour.
And a folder that had lost its manifest was taken for a new one, and its blocks were swept away as litter.

## Options

Only the last was built.

| | |
| --- | --- |
| Move expired files to a trash folder | Each replica has its own blocks, so each would have its own trash, and a replica that was refilled by a copy would have none. Forgotten series would have to get their ids back |
| Delete below a second floor, 24 hours of sample time behind the first | Right for routine expiry, and wrong for the accident: going from 30 days to 3 hours would delete 28 days at once |
| **Delete what has been hidden for 24 hours without a break** | The state machine keeps a queue of about 24 pairs: a floor, and since when it has held |

## Choice

Hiding is a floor that readers respect, and that moves both ways. Blocks, series and ids stay as they are, so a snapshot carries them without knowing. The queue is replicated state, so all replicas
delete at the same entry. Both movements are changes in the feed; samples that come back count as a backfill, for which caches have no grace.

**Gaps.** A running shard has an entry every second. If two stamps are over a day apart, the shard leaves that time out of its samples' age until an operator confirms it. Time that passes afterwards still counts,
so a cluster whose operator never confirms keeps a bounded amount of data. A shorter gap counts at once: what it hides by mistake can be brought back for a day.

**Epochs.** Hiding needs no new epoch, since stores cache nothing about a window that reaches below the floor. Deleting does not need one either: a forgotten series reads as empty. It only wastes room in cached selections, so
an epoch now ends when there is one forgotten series for every eight that live. `TestCachesOutlastExpiry` hides, shows and deletes samples under the caches, and compares each answer with an uncached one. It forgets a series 60 times, and sees fewer than 10 epochs. That test went with the memo; see [069](069-let-blocks-say-who-is-alive.md).

**A missing manifest** beside other files is damage. The folder is set aside until a peer has replaced it.

**It costs** a day of disk and of index, which is 3% at 30 days, and shortening retention frees nothing until the next day. A new epoch still comes on the hour, and on many shards in the same hour;
by arithmetic that is about every four days if all series are replaced daily and kept for 30, and rarer with less churn.
