# Keep the cache on disk with its timestamps, and let the feed judge it

This adds to [016](016-cache-steps-until-a-write-touches-them.md).

## Problem, and how we knew

When all query nodes restarted at once, every week-long panel was scanned again, and on `standin` long ranges failed for minutes.
A copy on disk must stay exact whatever happens while its node is down: a backfill, a late write, `fanout recover`, a restore, or a change of retention.

## Options

| What is kept, and how it is checked | For | Against | |
| --- | --- | --- | --- |
| Sealed steps, checked against a count of each shard's backfills | simple to argue | a second way to invalidate; a file needs a number for each shard; one backfill spoils all; the last two hours are lost | not built |
| Partials, on the stores | survives the loss of a query node's disk | takes the stores' memory, three times over | not built |
| **Whole entries with their extents' safe times, checked against the feed's changes** | no new protocol: a node that starts already asks the shards for every change that they remember | a shard remembers 2,048 spans, about eight hours of writes; an older file is computed again | chosen |

`medium` on one shared machine, `fanout-lab load --mix week --rate 600 --rule-rate 50 --writes long --fault none --seed 7 --warm-up 40s --duration 40s --restart 35s`, at `7688534`.
One run each. For the second row, a plain file stood where the folder should be, which also shows that a failing disk fails no query.

| Both query nodes are killed at 80 s | Ready after | p99 before | p99 from 82 to 84 s | 84 to 86 s | 86 to 88 s | p99 is under twice the usual after |
| --- | --- | --- | --- | --- | --- | --- |
| **With the folder** | 0.7 s | 49 ms | 23 ms | 40 ms | 26 ms | 1.7 s |
| Without | 0.7 s | 30 ms | 1,298 ms | 227 ms | 110 ms | not within 35 s |

No request failed once the nodes were ready, and none of 30 answers was wrong. A node loaded 4,340 entries in 0.95 s, and saving took 1.5% of its CPU.
`medium` is small enough to keep p99 under 2 s either way. This was not measured on `standin`, where a miss costs twenty times as much.

## Choice

Each aligned entry has a file, with a checksum. One goroutine loads the files, costliest first, and then writes up to 16 MiB a second. No query waits for it, and nothing is synced.
A file is written again once a quarter of its steps have been computed anew, or any after ten minutes. It is deleted when its entry is evicted, which bounds the folder.

Three things had to change so that the feed's changes tell the whole story:

- **A shard's first entry reports all of time as changed,** and so does its first after a restore. Otherwise a cluster that was seeded again under the same name, or
  one that ran on while its backup was restored, would leave files that look current.
- **A query node's log of changes joined an expired hour with the oldest write that it knew,** into a span of a month. Every entry that had rested for about an hour was then computed again. We found this by reading. It now spares the widest joins.
- **A file names its cluster and the program's version.** The lookback is in the key already, and feature flags only admit syntax.

## What it costs, and what would reopen it

- An upgrade starts cold, since a fix to an operator must not leave old values in place for a week. Builds without a version, or with uncommitted changes to one commit, cannot be told apart.
- If an operator puts old copies of all three replicas back by hand, no shard knows that it lost anything. The caches must then be deleted by hand too.
- A query that arrives in the first second may compute an entry that was about to be loaded: 234 files were dropped in the run above.

## What failed

The saver first walked all entries each second, under the cache's lock. Under the `day` mix that was 2.6% of a node's CPU, or 11 ms of the lock a second. It now keeps a set of the entries that changed.

A first entry that spoils everything made a test's second query a miss. That query learned of three dead stores before the feed did, and `fanout status` still called them reachable. It now goes by their links too.
