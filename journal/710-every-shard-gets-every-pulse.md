# Every shard gets every pulse, in the batches of samples

**Problem.** [The rule](700-the-rule-for-ha-groups.md) merges a series by its group's turns, and turns follow from all of a sender's samples. A shard has only a few of a small group's series, or none.
If two shards disagreed on the leader, a state that moves between their series would count twice or not at all, and for good, since the lead is never handed back.

| How a shard learns the turns (only the last was built) | Why not |
| --- | --- |
| One shard derives them, and the others ask when they read | A read of any shard would need that one, and pins and the seal would span two logs |
| One shard derives them, and a query node copies them into the others' logs | The seal would have to wait for that node, as it did for sweeps |
| A call of its own to every shard, before the samples | A second round trip for most requests |
| **Pulses in the header of the batch that has the samples** | Every write of an HA sender needs every shard |

**Choice.** Each part of a request carries the request's pulses, and a shard that gets no samples gets an empty part. So a shard never has a sample without its pulse, a split is handled by the code that cuts parts again, and the sender's resend is the whole protocol.
A query node leaves out the pulses that it has had committed everywhere. It forgets those when a shard's log is replaced, and fails a request during which that happens.

**Two seals.** A sample can change a merged series 3 minutes before its own time. The first plan was to report an earlier seal, and nothing else. But rules use the seal to know where they can still write, and would have had their results refused.
So a replica reports where writes are refused, and its *hindsight* beside that. When copies begin, the time that it vouches for stands still for 3 minutes, and does not move back: no copy has a sample that early, so none can be chosen there.

**Changes are widened when they are read,** for every write to a shard that has copies, since a sample without a sender also changes the merge. The cost is that the last 3 minutes are never cached while anybody writes.
A timely sample of an even leader changes nothing before it, but the shard would have to read the series to know that. That was not tried.

**Deletion.** The plan was to drop a group with its last series in a shard. That shard would then begin the group afresh while others went on, and could choose another leader.
So a deletion drops only sealed turns, and the rest goes once the group's pulses are sealed too. Groups are named by a hash, so all that stays until then is the senders' names.

**Wrong guess: that all shards have the same pulses.** One that is restored alone has lost some, and a pulse at the edge of the late window can be sealed in one shard and not yet in another. A test with ten minutes lost gave that shard another leader for good.
Copying another shard's ledger would need a new kind of entry, and a shard that knows that it is the odd one. So query nodes ask all shards every 10 s who leads. If they differ twice, a *promotion* goes to all: a pulse that puts the majority's leader first, and the others in the order of their names.
Turns are then still a function of pulses, and only the odd shards have a takeover. Until then each series is one sender's, but a state that changes can count twice, or not at all, for the time between the two senders' scrapes.

**Limits.** The limits on active series count a series once. Looking up each sender's copy when a series starts would not do: replicas count afresh at different times, and must get the same figure.
So near a limit, a shard keeps a set of hashes of its active series without the hidden label, at an estimated 24 bytes each. For a tenant's limit, the query node asks the shard whether it has the series from any sender.
It asks again after a refusal, since the other sender may just have taken the last room for that very series.

**Cost.** CPU seconds a minute of a cluster of three stores and two query nodes, for 80,000 series at 15 s from `fanout-lab write`. Each is one run on a busy machine, so only large differences count. Many shards were not tried.

| | 0.3.0 | With copies |
| --- | --- | --- |
| One sender without a replica label | 6.7 | 6.5 |
| A pair | 10.7 | 9.2 |

**Tests.** `shard.TestReplicasAgreeOnTurnsAndCopies`, `shard.TestTheSealOfAShardWithCopiesIsEarlierAndNeverMovesBack`, `ingest.TestPulsesReachTheShardsThatSplitsHaveMadeMeanwhile`.
