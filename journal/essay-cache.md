# Keeping cached and fresh parts of an answer consistent

Query nodes [cache steps until a write touches them](016-cache-steps-until-a-write-touches-them.md). That assumes that a shard's log only grows, and that it does no harm to mix a slightly stale step with a fresh one. Neither holds.

## A log can go back

A cached step was valid unless a change had a later stamp. When all stores were put back from copies, they reported no change at all, and query nodes still served a lost sample 35 s later, even after a restart (Q5).
Announcing such events by a stamp failed with wrong clocks. After clocks were set back, a recovery's stamp lay before those that the node had heard, and 70 s on the cache still had a lost sample (Q13). And a restore on a clock that was a day ahead left 0 of 441 steps cached (H15).

So a log is now named by its *eras*, and no clock is read. Each entry carries a random number that its proposer drew when it loaded its state, a run with one number is an era, and a shard keeps the ids and lengths of its last 32. If a log that does not continue the known one commits, the node forgets its safe times,
seals, entries and files, and running reads get 503. A recovery or a restore simply drops the earlier eras. That costs 8 bytes an entry, up to 400 for a replica in each report, and about 10 for a shard in each cache file. A node that misses 32 elections of one shard loses its cache.

Reads run up to a poll ahead of what the node has heard, so copies from within that poll still passed. Each reply therefore says how far each log had got, in about 11 bytes a shard. The other way was to spoil all unsealed steps whenever a shard's stores have all restarted, which would cost the cache at every power cut and miss a backfill.

Stores had a like gap. A read that was queued during a repair got a 200 that lacked series, because its last check compared pointers to a database that a repair keeps (Q1). Scans and reports now compare the database's contents before and after.

## Two sides of different ages

With all values 1, `sum(m) / count(m)` read 2, because one side came from the cache. [Q9](bug-Q9-parts-of-one-age.md) has the first fixes: a side of a ratio was never stale, a read first *caught up* by polling the stores, and a query that a write overtook was evaluated again.
Since 0.2.0 a query instead pins an index of each shard's log ([architecture](../docs/internals/architecture.md)), and the retries are gone. Their corrections show why.

- The rule for a side ended at a subquery, so 10 ms after a write, `last_over_time((sum(m) / count(m))[2m:1m])` was 2 (QX2). Applying it at any depth made such a subquery compute its unsealed inner steps again for each outer step.
- The retry missed three kinds of query that read twice (QM1). `sum(m) / count(m offset -0.0005)`, which is left to Prometheus's engine, was 0.5. A ratio behind the seal was 2 during a backfill. And `changes(count(m)[2m:1m])` was 1, since a subquery joins cached steps with new ones.
- If the retry failed, the client got the first, torn answer with a 200 (QM2). We let the last try give the answer or the error. A try began only within 250 ms, and the look for a write could take 200 ms, so such a query failed where one up to 450 ms later would have.
- The tries drew on one budget, and another client who waited for that computation got 422, "the transfer budget is 1.0 KiB", for a ratio that moves 0.6 KiB (QU1). So there was no retry once an eighth of a budget was spent, which let those queries tear again.

## What catching up cost

A round of catching up waited for all stores, so one that paused held every read for 200 ms, even a cached one (QZ1). Once half had answered, the others then got 40 ms, and after a failure rounds rested for three times what it took, in place of 2 s.
These are p50 and p99 in ms, for a cached panel at 40 a second on three stores and a crowded machine:

| | Without catching up | With it | With the bound of 40 ms |
| --- | --- | --- | --- |
| No fault | 2, 6 | 2, 8 | 2, 9 |
| Stores take turns at 2 s pauses | 1, 3 | 1, 203 | 1, 43 |
| One store stands still for 90 ms of every 100 | 2, 5 | 44, 93 | 2, 44 |

A round could also succeed wrongly, since it took the writes to wait for from its first poll, but checked that all replicas were fit only after its last (QZ2). Beside a busy owner, whose stale steps served only the reader who had asked, 20 readers of one panel took 20 times as long as one (QZ3);
after two such flights each now asks for itself. And with an eighth of a core for each node, 16 query nodes could have taken two cores of three stores, with look-ups not counted at all (QZ4). All nodes together got a twelfth of a core for each store.

## Other builds, and stopping

While two versions of the evaluator ran together, an answer could be half of each (Q17). We made such nodes refuse each other, so an upgrade that changed an answer could not roll. [Entry 131](131-an-answer-is-the-query-nodes-own.md) replaced that.

A node that stopped gave up its folder's lock while the cache's writer still ran (BV8). No answer was at risk, since a truncated file fails its checksum. Once the node waited for the writer, it first wrote up to 16 MiB however slow the disk, or deleted files that it could no longer confirm (BN1). Both loops now end at the next file.
