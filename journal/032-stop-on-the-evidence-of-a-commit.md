# Stop for two bad disks on the evidence of a commit

This amends [009](009-ask-both-peers.md).

## Problem, and how we knew

Seed 58911 of the simulation, one of 20,000, harmed one disk and yet ended with a shard that asked for `fanout recover`. A leader had a tail that nobody else had.
A follower restarted, and took that tail for its floor. Then the leader's log was damaged, and it took the follower's floor for its own, since a report said how far
its sender *might* have acknowledged. No log reached there, and a replica that knows its own disk to be bad took that for a second bad disk.

## Options

To see what each rule does about two bad disks, we also ran the simulation with its limit of one at a time taken out (in `mayHarm`), for seeds 1 to 1,500.
Fanout promises nothing there, but a shard that stops is better than one that goes on without some writes.

| A report says | Seed 58911 | Many bad disks: healed | stopped, and said why | went on, and lost writes | stuck |
| --- | --- | --- | --- | --- | --- |
| how far its sender might have acknowledged (`bcbfc53`) | stops | 1,085 | 213 | 191 | 11 |
| only where its log ends | not built: an old disk beside an empty one would never be noticed | | | | |
| **where its log ends, and how far it knows the log to be committed** | heals | 1,099 | 231 | **158** | 12 |

Thirty seeds went from losing writes to stopping, and six the other way. A seed's faults depend on what has happened so far, so not all of those are like for like.

## Choice

A replica that joins keeps the latest commit that it is told of, its *bedrock*, and passes that on. A floor may sink when the log that set it is cut short, but not below the bedrock;
if it would have to, a committed entry is on no disk, and the shard stops. That is proof, where the old rule was suspicion. It also notices two disks that go back one after
the other, which the old rule never did. Saved samples count as evidence too, since they can be ahead of a torn log.

**It costs** one case. A leader commits an entry and dies before its follower hears so; it returns with an old disk; the follower's log is then damaged before anyone has
copied that entry. If nothing earlier is missing, the shard now goes on. That cannot be told from seed 58911.

## What failed

The test for two old disks found another hole. A replica gave up samples that `fanout recover` was about to write off only if it joined *after* the operator's word.
One that had joined before kept them, and from then on differed from its peers. It now checks for as long as it is behind.

The next 20,000 seeds had three more failures, all older than this change:

- **61921 was a deadlock.** A learner had been promoted, had not heard so, and had the only log that reached the others' floors. Raft lets no learner stand. It now takes a
  peer's word for that commit. So a report gives the commit as an exact entry, and apart from it how far the machine has got, which names no term.
- **73877 and 74895 were the simulation's own.** A bit flipped in the last batch of a paused store's log replays like a torn tail, so the disk passed for whole, and a second was harmed.

## Wrong guesses

That the two cases could not be told apart at all, and so that healing would be blind. The logs are the same, but somebody nearly always remembers the commit.
