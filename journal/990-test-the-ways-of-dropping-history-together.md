# 990: Test the ways of dropping history together

## Problem, and how we knew

[Shorter retentions](980-cut-shorter-retentions-out-of-shared-blocks.md), [the bucket](970-keep-cold-days-in-a-bucket-behind-stubs.md), [thinning](960-thin-the-standby-where-the-leader-is-on-time.md) and `fanout export` were written side by side, and had never met on real processes.
A model that wrote none of them listed the manual's promises, and checked records of `fanout up` clusters against them.

The bucket was versitygw on loopback, behind a proxy that cut, delayed and damaged what passed. Days passed by stopping the cluster and shifting all clocks by 23 hours. The scripts were throwaway, and the machine was too busy for timings.

## What held

| Promise | What was done |
| --- | --- |
| No sample inside its retention is lost or changed, and no expired or deleted one comes back | Six runs of 10 to 14 days, with two tenants, four retentions, HA takeovers, histograms and a rule. Between checks of every sample: kills, pauses, emptied disks, splits, backfills, deletions, and restores into an emptied bucket. A seventh, of 7 days, had 24 stores, a `FILESYSTEM` bucket and a retention from the file of overrides |
| A raise or a restore revives nothing in part | The stores of one shard were restored from a backup that was days old, also from before a split, and others were recovered. Then all retentions were raised |
| Thinned and cold days give the same bytes | Three HA senders with two spellings of `le`, and histograms with changing schemas, custom buckets, hints and stale markers, while stores were killed and emptied. One run began with 0.3.0, and one had the race detector |
| 400 days read as before, and the disk stays level | 30 series at a time, each replaced every 10 days. Nine answers kept their bytes before, during and after the move, and for 10 more days. The stores' blocks and tables went from 7.0 MB to 2.7 MB, and then to 2.8 MB. Only the log grew, inside its first segment |
| A bad bucket fails only what needs it | It hung under 100 clients. Objects were flipped, cut short, swapped and removed. Each cold read was right or got 503, while writes, recent reads, other rules, the seal and readiness went on. `restore` mended each |
| A backfill of a cold day counts once | Five clients fought over the same times during faults and splits, up to 24 stores. One value was acknowledged for each, and each zone alone had it |
| Clusters and backups may share a bucket | A cluster and its restored twin both purged and pruned. `backup --keep 1` and an export wrote into the bucket's root |
| An export has what queries see | Every exported sample was compared, and Prometheus's engine gave the same values on the blocks. An export waited at a damaged day, and finished once that was mended |
| Overrides and users need no restart | By the manual alone, an explosion of series and a dashboard were stopped within 11 s. Tokens and roles were changed, and bad files ignored. Another tenant had no error |

## What was wrong

| Find | Cause | Fix |
| --- | --- | --- |
| After a raise of retention, some hours had only some shards' series, with no warning | A shard deleted by whole days only where it had found the day cold. After a stop, shard 0 deleted first, and the others found it cold first. That takes a local retention within a day of the retention | All shards delete whole days once the cluster has had a local retention. Each also reports what it really lacks, which by itself hides such hours, as it must for a shard from an earlier backup |
| After a raise, the first hours of a cold day were merged under the wrong HA leader | The samples went by the day, and the turns by the hour | The turns go with the samples |
| `--retention-filter '{__replica__!="a"}:3d'` was accepted, and would have expired both senders | A filter does not see the replica label | It is refused, as a deletion is |
| Concurrent cold reads got 422, though each fitted the cache | A read that others kept robbing was taken for one that is too large | It gets 429 |
| [A backfill holds up a purge](bug-CB1-a-backfill-holds-up-the-purge-of-cold-days.md) | | Open |

## Wrong guesses

- We expected the kills to find the bugs. They found none. The first two finds came from asking which other state goes by the bound that the bucket had rounded.
- Expired samples seemed to come back after a restore of some stores. That was the rule for a long stop, and `--confirm-gap` hid them again.
- A query whose fragments fit the cache can get 422 once a store is down, since another then reads two shards at once.

## Not tried

A bucket with TLS, a full disk, a handover of cold or thinned series after a restore, and any size beyond 6 million samples.
