# A strong read needs a quorum once, and gets a mark for each shard

This finishes [031](031-ask-for-a-barrier-first.md).

## Problem, and how we knew

After 031 a strong read asked for a barrier before it took any place, and then each of its fragments asked for another. One that lost its quorum in between
held its place for the 3 s in which a replica gives a leader up. We took that for the cause of one failure in 192 fault runs (`two-down`, seed 13125, on the tiny build),
in which three heavy queries timed out.

## Options

| | A fragment of a strong read, once two replicas have gone | |
| --- | --- | --- |
| Do nothing | waits 3 s in its place, and fails | |
| Have the barrier return safe times, as 031 proposed | no wait | not built: it is **wrong**. Entries of one millisecond share a stamp, so a replica can have the safe time and lack the write |
| Have a store remember the barriers that it has passed | no wait on that store; a hedge still waits | not built |
| **Have the barrier return log indexes, *marks*** | is answered by the third replica, with no wait | `query.TestAStrongReadNeedsAQuorumOnlyForItsBarrier` |

## Choice

Marks. A replica that has applied its shard's mark has every write acknowledged before the read began, whoever gave the mark. One that has not refuses at once, and
`scatter` asks the next; the one that gave the mark always has it. A query of many fragments now costs one round of Raft for each shard, where it cost one for each fragment and one more.

**It costs** a few bytes a shard in each call, and a second call when a follower is a moment behind. If the replica that gave the mark dies in just that moment,
the read fails with 503 where it would have waited for an election.

## Wrong guesses

That the failure would repeat. The old code passed that seed 16 times of 16, eight at once on three cores each. So a passing run of the new code proves nothing about it;
what shows the fix is the test above, which takes the quorum away at the very moment.
