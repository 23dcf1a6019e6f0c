# Delete whole series by id, and keep the old layout for pins

## Problem, and how we knew

A leaked label or a wrong import could not be undone: `delete_series` was a 404, and the text stayed on three stores until retention ended.
Three things in Fanout assumed that samples are only added: the undo list behind pins, the harmlessness of a late copy of any call, and the lazy cutting of the log.

## Options

Only the chosen rows were built. The others were ruled out by reasoning, not by measurement.

| Question | Option | Outcome |
| --- | --- | --- |
| What the entry has | The selectors | They would put the leaked text into every log again, and a regular expression into `Apply` |
| | **A bitmap of ids** | Replay is harmless, since ids are never used twice. `Apply` only checks the range again |
| A range that covers a part of a series | Each shard decides by itself | Some shards would delete before another refuses |
| | **A survey of all shards first** | One more round. It also returns each shard's next id, and the second round deletes only below that. So a late copy of the call cannot take a series that was written again |
| A query pinned before the entry | Fail its pin, and begin again | Any tenant's deletion would restart every running query, and four in a row would fail it |
| | **Keep the layout from before, as an open view does** | One comparison in `View.Pin`. Each of up to 16 layouts holds a head for 10 s plus the oldest pin, and all go as soon as a write lacks memory |
| A delayed copy of an acknowledged write | Nothing | It would bring the series back after the 204 |
| | **Set `lapsed`, as when a limit gets room** | Each query node sends its next batch to that shard twice |
| The caches on disk | Empty all caches | A cold cluster, even for a series of a minute |
| | **Delete the files that predate the deletion** | Memory goes by the feed's change, as for a backfill. An entry is saved again only once all its steps have been confirmed or computed since |
| The log | Wait until it is long | No bound on a quiet store |
| | **End the segment, and cut as if the log were long** | One early checkpoint of each of the store's shards |

The purge of splits was reused. It had to learn two things: to rewrite a segment for even one forgotten series, and not to pass over the oldest day.
A flag in the checkpoint carries it over a restart, a repair, a split and a restore.

## Numbers

`small` (80,000 series, 409 million samples, 180 MB on each of six stores) in `/dev/shm`, with `fanout-lab write` running, and all eight nodes on four cores of a busy machine. One run of each, timed by curl.

| Selector | Series | `delete_series` | `clean_tombstones` |
| --- | --- | --- | --- |
| one instance | 800 | 0.43 s | 2.3 s |
| another | 800 | 0.43 s | 5.7 s |
| `up` | 158 | 0.23 s | 5.9 s |
| all buckets | 1,908 | 0.08 s | 5.6 s |

An uncached six-day query of the other series gave the same bytes before and after each. The time of a purge goes by the blocks that it rewrites, not by the series.

The fault `deletions` deleted and rewrote 60 series 56 times in one run, beside kills, a pause and empty disks. It catches three planted flaws: no change for the feed, no former layout, and no cut of the log.

## What it costs, and what would reopen it

- A deletion needs every store, since a resend cannot know which shards the first try reached.
- It waits for a running flush before it forgets, as a split does, and the shard's writes wait with it.
- One long-lived series has all of its shard's blocks written again. If deletions become frequent, gather purges.
- The labels of an HA target stay in its deciding shard's state, and the log of a store that a shard has just left is not hurried.

## Wrong guesses

We took the index and the log for the only places with labels. The checkpoint's log of changes has them too, for late series, and so do the query nodes' cache files.
