# Copy a snapshot file by file, and keep the copy's state in its folder

## Problem, and how we knew

An empty store, or one that gets a shard by a move, must copy a peer's files. At `da280d1`, with a million live series and 13 GB on each store:

| Trial | What happened |
| --- | --- |
| An emptied store, on loopback | It served after 54 s, at 243 MB/s, with no limit on the rate |
| The receiver is paused for 6 s | One request timed out, and all 3.2 GB copied so far were thrown away |
| A build that stretches the copy to 20 minutes | The peers' log, 520 MB at most, no longer reached back to the snapshot. It was on its third copy after 41 minutes, and no log had a warning |

By arithmetic a real store's 200 GB take 27 minutes at 1 Gbit/s, and the log lasted 17. So the third row was the normal case.

## Options

Only the first row and the choices were built; the rest lost by argument.

| Question | Lost | Chosen (`bc7c315`) |
| --- | --- | --- |
| What outlasts an interruption? | Nothing, as at `da280d1`. Or a record of progress, which must be kept in step with the files through crashes | **The folder is the state.** A file's name identifies its bytes, and its length says where to resume |
| What if the source compacts meanwhile? | Take a new snapshot at each attempt. Each large compaction then undoes part of the copy, so a slow one need never end | The source keeps hard links to one snapshot for that peer, until 15 minutes after the last read |
| What bridges the writes that arrive meanwhile? | A longer log, which only moves the limit. Or further snapshots, each smaller than the last | [The archive](040-archive-what-a-replica-lacks.md), which grows for as long as the copy takes |
| How large is a request? | A fixed 512 KiB with a 5 s timeout, as before. It never arrives on a slow link, and holds up heartbeats on a middling one | From 8 KiB to 2 MiB, so that each takes about 150 ms longer than the quickest did |
| What if the source goes away? | Turn to the other peer at once, whose files mostly differ. Or wait for ever | Wait twice as long as the copy has taken, and at most 10 minutes |
| What if the disk cannot hold the shard twice? | Refuse | Link the files that the store already has, and delete the outdated state first if need be |

## Choice

With these, no byte is fetched twice unless the source changes, so a refill gains on the writes whenever the link is faster than they are.
`TestARefillEndsIfTheLinkCarriesTwiceTheWrites` runs real files over a link at half the rate of writes, where `fanout status` must say `NOT CONVERGING`, and then
at twice the rate, where the copy must end with at most a tenth more bytes fetched than were lacking. `scripts/catch-up.sh DIR refill KBIT` measures it at full size,
through a pause and a restart of each end.

At `31fdb5e`, a store with a million live series and 4.8 GB was emptied, and refilled over 20 Mbit/s under all writes. The receiver was paused and restarted, and then the source, for 20 s each.
It was ready after 41 minutes, having received 6.06 GB, of which about 1.1 GB were the writes of that time. Its memory peaked at 376 MiB, and its answers alone were then exact. That is one run.
The time left that `fanout status` shows is that of each shard's copy: 26 minutes for the first, which took 27.

**It costs** the source the disk space of files that compaction has replaced, while a copy lasts. A change of source loses most of what was copied.
A copy so slow that the writes overflow the archive needs another snapshot.

## What failed

The first version kept to its source for as long as that store was *in reach*. A source that was in reach but could not help, for instance because its samples
were behind what the receiver needed, held the copy up for good. Since `49512de` the wait counts from the first attempt that failed, and a peer that is behind is not asked.
