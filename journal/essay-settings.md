# Settings and retention must have one source

[Shard 0 decides the settings](044-let-shard-0-decide-the-settings.md), and at first they spread like gossip: each store took the highest version that it saw. Each shard then hid expired samples by its own copy. Both shortcuts gave wrong answers.

## The highest version is not the right one

One store came back with a disk from before a rollback. Its retention became the cluster's, and 0 of 100 samples showed (H1). No old disk was needed, either. After the manual's own rollback, the query nodes put back the retention that it was meant to undo, and 264 of 12,000 samples showed (S6).

A store now keeps no settings, and those in a poll are only a hint. On such a hint each shard's leader asks the leader of shard 0, and commits the answer. If a shard has a version as high from another history, shard 0 first commits its own values under a higher one.
A query node takes settings only from serving replicas of shard 0, and compares versions only within a history. So a change reaches the other shards only while shard 0 has a leader, and a recovery of shard 0 that loses a change undoes it everywhere.

At first a leader that had waited half a second asked every store of the cluster, in case shard 0 was led by a store that it was leaving, and kept all those links (PX2). It now asks the three holders and whoever they say leads.

Gossip was a hole in security too (S5). Three calls with a query node's key deleted history past the day of grace, and a fourth, with version 2^64-1, froze the settings. Shard 0 now takes only the next version, at two more entries for each change, and [the day of grace passes only as fast as the wall clocks](essay-clocks.md).
That key can still shorten retention, as `fanout settings` does, which can be undone for a day.

## One bound for all shards of an answer

Each shard's bound of retention moves with an entry of its own log. During a change, a count got 200 with 44 or 76 of 120 series, and the hourly step of expiry did the same for a second of each hour (Q7). A lagging replica could bring the old bound back even after the command had returned, so that a count read 20 and then 0 (Q15).

We could have compared the shards' bounds in their replies, but that fails every query of old samples once an hour. Instead a query carries the latest bound of any shard, and every replica reads by that. It can, because hidden samples stay for a day.
A cache entry names its bound, and only steps that both bounds show are reused. A raise shows only once every shard has adopted it, and `fanout settings` always waits 1.6 s. [H12](bug-H12-one-bound-of-retention.md) has the numbers, and the case of a node that is cut off.

## Raising retention

The time before which samples are deleted never moved back. On a cluster that was a day old, with retention raised to a year, backfill that was 32 days old still got 400 (D6). The floor now follows a raise at once. Replicas differ in which deleted samples their files still have,
so they go on hiding those until a backfill needs that time, and then all rewrite the blocks at the old floor at the same entry. That one backfill holds up the shard's writes for as long as compacting a day takes. If one shard had just deleted an hour that another had not, a raise shows that hour of the other.
