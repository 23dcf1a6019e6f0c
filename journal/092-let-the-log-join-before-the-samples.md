# Copy entries one way and files one way, and let one of two voters join before its samples arrive

## Problem, and how we knew

A review found that a replica's phase was spread over six booleans, which is how a guard of `fanout recover` came to live apart from its step ([091](091-fork-only-with-every-quorum.md)).
Entries were copied in two ways, each with its own messages and retries, and so were files.

A trial on separate machines then restarted all stores, one of them empty. Sealed history got 503 for the whole copy, although the other two replicas were intact.
We reproduced that with the empty store as one of only two voters ([037](037-repair-the-disk-then-run-plain-raft.md) knew that writes wait then). A restarted replica answers only after the shard's next commit.

## Options

Only the chosen ones were built.

| While the empty voter copies | Why not, or why |
| --- | --- |
| Intact replicas answer from what they know to be committed | The commit index is saved lazily, so a backfill that was acknowledged can lie beyond it. The log would have to know which entries are backfills. Writes would still wait |
| **The empty voter starts its log at its peer's, and joins** | That is the state of a replica with damaged samples, which already votes. Reads and writes both resume |
| The same for any replica | With three voters nobody waits, and the log would be written and archived for the whole copy |

| Entries | |
| --- | --- |
| Both inside the envelopes of Raft | A catch-up would lose its pacing |
| **Both by one paced call** | A repair now counts towards `--catch-up-rate`. The search has to model calls |

## Choice

`phase` is one field, and `join.go` lists its steps with their guards. An *excerpt* serves both repair and catch-up. A peer reads a snapshot by the messages that a backup uses, from the
same offers, in the new package `replica/transfer`.

Without tests, `internal/replica` had 5,254 lines at `4b2dc28`. It now has 4,946, with what 091 added, and `replica/transfer` has 716. So the package is smaller, and the sum is not.

In `TestNoQueryOrWriteWaitsForARefill`, writes and strong reads succeed during a copy that is slowed to five minutes. At `4b2dc28` no write had succeeded after two.

## What failed

With the new timing, seed 316 of 1,000 met an older bug. A store whose log was erased for damage, while the topology but not the group had moved the shard away, took that log for a tombstone
at its next start. It never took up the replica again, and a shard of two voters stayed without a leader. A log is now a tombstone only if its configuration does not need the store.

## What stays

A replica that cannot finish its poll still answers nothing, and its running peer vouches only for 30 s beyond the last commit. That is so after a restart within 25 s of a peer's death,
and after a power loss during a demotion. To the stores in reach it looks exactly as if the restarted one had an old disk, and the silent one the only copy of an acknowledged write.
The manual of 0.1.0 listed this among the limits.
