# Promise to lack a series only after other shards have heard of its end

## Problem, and how we knew

[KP1](bug-KP1-disks-go-back-across-an-untold-deletion.md): a series ends on shard A and begins again on B. All of A's disks are put back, and both answer for it.
A [told shard 0](822-merge-doubles-before-serving.md) of its deletions and expiries, but in the background. A test stopped shard 0 meanwhile, and the loss went unnoticed. Reading the code gave four more ways:

1. A compared the note with its present state, so one more deletion before it had asked hid the loss.
2. Shard 0 passed on only the latest stamp of any deletion, and only after it had confirmed. So it could go back together with A.
3. A restore of shard 0 lost the notes, and nobody left them again.
4. A child's note says nothing to a parent whose disks are from before the split. And the end of a grave was not told at all.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Catch up in full whenever all of a shard's replicas have restarted | Misses nothing. But writes and reads would then need the leaders of other shards after every such restart |
| Tell before deleting | Works for deletions. An expiry would have to wait for all shards, inside `Apply` |
| Tell of expiry a day ahead | Shows nothing: the note is the same before the step and after it |
| Keep graves until the shard has told | An expiry would have to hash the labels of all that it ends |
| **A shard's "absent" is provisional until it has told** | Chosen |

## Choice

Stamps and floors gave way to one notion, the index of the last entry that ended a series or a grave. An expiry that ends nothing is no longer told.
The log has that index before any keeper hears of it, and again once all have. The first is what a restarted shard compares, which closes 1. The second lets a new leader promise without asking again.
A note counts as an ending of the shard that takes it, which confirms it only after it has told its own keepers. That closes 2, and 4 with the parent as the child's first keeper. A restored shard 0 gathers the notes anew, which closes 3.

Tests of the first way, of 1 and of the split in 4 failed before the change. That of 3 passed before it too, and we did not trace why.

A query node asks again after a provisional answer, unless some shard has the kin. So series that exist never wait for this.

## What it costs

After an ending, new series of keys with several generations wait until shard 0 has reached every shard. While some shard has no leader they get 503, even if it is no candidate of theirs. Reads fail then anyway, within half a minute.
Each telling takes two entries more in the shard's own log. We have not timed the round of all shards on hundreds of stores.

## What failed

The first run of `killed-beside-silent` with windows got six replies of 503. The stores of a restarted triple were ready, but shards 1 and 2 were still pausing before they asked shard 0 again.
Reports now say that a replica is only waiting for that, and reads wait for it as for a shard that catches up.

## What is beyond it

- Shard 0 has one replica left, which lacks the note, while all of A's disks go back. That looks like any restart, which one replica must survive. A replica now waits half a second for a quorum before it answers, so one that lags cannot overtake a sound one.
- The disks of A and of all its keepers go back. Nothing that is left knows of the ending.
- Reasoned, and not tested: the disks are from before a window, and a query node has been away since then too. It could begin a series by the old row in the moment before it copies the table again.
  Any node that has used the new row refuses that shard until the operator accepts the loss, and so restarts the query nodes. To tell of each row as of an ending would make every widening wait for all shards.
