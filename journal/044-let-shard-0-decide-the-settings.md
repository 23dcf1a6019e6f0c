# Let shard 0 decide the settings, and the feed spread them

## Problem, and how we knew

Each log entry carried its leader's `--retention`, `--late-window` and `--max-series`, so that replicas agreed even while their flags differed. They agreed on the mistake too:
one store restarted with a shorter retention expired history on all three replicas as soon as it led. At `da280d1`, `fanout-lab faults --fault wrong-flag` has the first backfill
refused 2 s after the restart, and the run cannot finish.

Settings had to become replicated state. But a cluster has hundreds of Raft groups and no group above them, the command that changes a setting may die after any of them, and two operators may run it at once.

## Options

Only the last was built. The others were weighed on paper.

| | |
| --- | --- |
| Put the settings in the topology file | One edited copy on one machine is as dangerous as one flag |
| The command writes to every shard | If it dies half way the shards differ until someone notices. Two operators can interleave differently on each shard |
| The same, with the last writer winning by timestamp, and gossip to finish the job | It converges, but a wrong clock wins for good, and two changes that are each valid can merge into a retention shorter than the late window |
| A Raft group for metadata | The usual answer, but a new kind of group to found, place, move, repair and watch, for about 20 bytes |
| **Shard 0 decides, and the rest copy** | It needs no new group and no new goroutine |

## Choice

Settings have a version, and the state machine has one rule: adopt the settings in an entry if their version is higher. That rule serves twice.
On shard 0 it is a compare-and-swap: a query node proposes the next version, sees from the result whether another proposal got there first, and if so tries again on top of that one.
On the other shards it is replication: stores report the settings that they have applied, query nodes pass the highest on in their polls, and leaders put it in their entries.
Only committed settings are ever passed on, so a version means the same thing everywhere, and a late copy of a proposal is ignored.

**A new cluster** is the one place where a flag counts. Shard 0's first entry makes its leader's flags version 1, and each other shard uses its own leader's flags as version 0 until it hears of that.
Starting from the defaults and changing them afterwards would be simpler, but a shard's first entry places its seal, and a seal never moves back: a cluster that was meant to have a late window of 6 hours
would refuse samples for its first four. A new cluster may hold seeded history, so a flag cannot make its retention shorter than the default.

`fanout-lab faults --fault settings-race` has two operators change settings at once under load, with a zone paused, and kills one's query node every other time. Every acknowledged change held, and no rule was broken.

**It costs** about 20 bytes in each entry, poll and report. Settings cannot change while shard 0 has no quorum, but then the cluster takes no writes either. A change reaches the shards one by one, over about a second.

## What failed

The first version read a store's settings before it held the poll for 300 ms, and its replicas' state afterwards. So a query node could be ready and know no settings, and a change just after `fanout up` got 503.
