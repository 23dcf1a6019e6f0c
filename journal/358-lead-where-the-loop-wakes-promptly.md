# Lead where the event loop wakes promptly

## Problem, and how we knew

On `full`, even the healthy query nodes took over 500 ms for 1 to 3% of their writes under a warm `week`, and the best of them for 26% under `day`.
A request waits 200 ms for the round, and then for the slowest of 134 leaders. So a delay of 300 ms on any leader, once in half a minute, is the p99.

Those machines differ twofold in speed. A leader handed over only once its work had waited 400 ms, and took the lead back seconds later.

## Changes

**A sluggish store leaves the lead.** The sign is how late the event loop gets to its ticks. That covers Go's queue, the kernel's, the host's and a sync under way, and costs no system call.

Three stores hold `medium`, and the preferred leader shares its core with ten busy loops. The load is `week` at 60 a second, with all writes, for 20 s after 15 s of warm-up. The builds ran in turn, twice.
Writes wait up to 200 ms for the round here.

| | Writes: median, ms | p99, ms | Handovers |
| --- | --- | --- | --- |
| `debfd9c1` | 155, 145 | 506, 339 | One shard went and came back after 6 s; none |
| **Sluggish stores follow** | 125, 125 | 219, 215 | One for each shard |

The slow store woke 6 to 7 ms late on average, and the others 0.6 ms. So we lowered the least lateness from 5 ms to 3 after these runs.

It is a preference, and no rank, since an unfit replica also holds back the seal. Each handover pauses nearly every request for a moment, so a store stays sluggish for a minute at least.
If leading alone makes a store late, the lead moves at most three times a minute.

**An old segment of the log is closed beside the event loop.** The kernel frees a removed file's blocks at its last close. With seven logs of 48 MB growing side by side on ext4, that took 29 to 48 ms, where a sync took 0.7 ms.
Each store drops a segment every 160 s on `full`, so some leader did every second. The gain in a cluster was not measured by itself.

## Wrong guesses

We suspected cold pages of the index, since leaders had lagged by the dozen at the same moment. On three real machines the disks were hardly waited for.
