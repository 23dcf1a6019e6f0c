# Keep loaded rule groups in the first shard

## Problem, and how we knew

Teams that come from Mimir load their rules by its API, and cannot write to the query nodes' disks. Those nodes hold nothing that matters, and should stay so.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Files on the query nodes, copied among them | Needs a second way to agree, and is in no backup. Replacing all query nodes would lose the rules |
| In the settings | Those are in every shard's log and checkpoint: megabytes, 402 times, for each edit |
| In hidden series, like the state of groups | Retention would delete them, and an edit has no order but its time |
| Replicated state of the shard that decides the settings | Chosen |

## Choice

An edit is an entry of that shard's log, which also judges the limits. Copies, backups and restores needed no new code. Each query node asks for the state's hash, and fetches only the groups that have changed.
A cluster that has never had such a group is not asked: the first one sets a bit in the settings.

To the loader each group is a file of its own, so memory bounds, hand-over and tenants apply as they did.

The costs: each checkpoint of that shard has all groups, hence the bound of 24 MiB. And a query node that starts without that shard has none of them until it answers.
