# What query nodes remember of the shards

If two stores return with old disks beside a third that had lagged, no store has a trace of the lost writes. A query node may have, since it heard how far each log had got. So query nodes save each shard's history and timeline in the file `histories`, and refuse a shard that has gone back.
[H19](bug-H19-remember-what-two-old-disks-lack.md) has that design and its limits. This essay has the two dozen corrections that it needed. Most were found on fake stores, and many were flaws in the fix before.

## Reads and writes must use the same judgement

At first only the choice of a covering replica used this memory. A replica of an outvoted history stayed last in the routes, where a hedge could read it, and a node took cached steps from a peer that went by another history (QX1). Reads also fell back to a fork on stores that the shard had left,
once its own stores failed (HX1). A new history is now taken only on the word of a store that the topology gives the shard.

Writes were worse. In the fault `init-again`, seed 6100, eight writes got 204 from three stores that had begun afresh, and were gone once the real disks were back (CY1). A receipt had been believed unless something contradicted it, and three stores that agree contradict nobody.
A receipt now names its entry's era, in 8 bytes, and counts only once the node has accepted that era. The first write after a change of leader waits for one poll. But a leader that is elected twice in a row goes on in its old era, so it could still have writes acknowledged on two old disks (GV6).
A receipt therefore also says which entry of the era it is.

## Going back

No command leads back to an ancestor by itself, yet a node took any history that two stores had for an operator's work. Two folders from before a recovery made it answer without 40 writes (HZ1). It now goes back to an ancestor only with all three stores, as in the manual's way to undo a rollback.
That takes 8 bytes in each report for each fork. Three leaks in the rule followed. A silent store's last report, from before the fork, counted as the third vote (PW1). A further fork on just one store made the node drop the ancestors that it had (PW2). And when we kept them for a descendant, a sibling dropped them (VW1).
Now all three reports must be within their leases, and the node keeps every ancestor that the new history shares.

After an undone rollback, two folders from the time of the rollback make the third replica give way, so all three stores agree on the wrong history (HZ4). The file therefore lists every history that the node has left, and it refuses those. (These changes made formats 2 and 3 of the file.) To take back an undo, an operator must also accept the loss on the query nodes.

Within one history, a timeline has only the last 32 eras. One that shared none with the node's memory passed for a later one, so very old disks gave answers without 40 writes, and a refusal ended by itself after 32 more elections (HZ2).
An era's id is now that of the one before plus a random step of up to 40 bits, which orders them. Two logs that part draw the same id once in 2^40, in place of 2^64.

## What to save

Saving the furthest log that any one store had reported let one false report refuse a sound shard across restarts (LY1). So the file got only what two stores have reported, since every acknowledged write is on two.
Then the file stood still whenever only one store was in reach (VY1). After the others have been silent for 5 s, a report now also counts once the same store's log has gone on from it, which takes a quorum. The file still stands for those 5 s, and while the only other store in reach lacks the writes.
The rule of two also let old reports of two long-silent stores take the file back, and saved a new history up to a second late (VY2).

A node that could not read the file treated it as damaged, and replaced it within 0.1 s of its start (HZ3). Writing only once it had heard something new just put that off (LM2). It now does not start, which costs availability until an operator moves the file away. It also logs why it refuses a shard, which it had said only in its 503s and in `fanout status`.

## Asking the other query nodes

A node that was paused over 50 writes, which two old disks then lost, answered without them for good while its peer refused the shard (HV1). So before it takes a report of another era that is over 2 s ahead of what it has heard, it asks the others what they remember, as at a start. Beside a silent query node that costs 0.4 s.

The asking had two races. While a new node waited 1.6 s for a silent peer, its equal wait for a second store ran out, so it went by the first store's fork (HU1). And when all links came back at once, a store's could open first, since links are dialled every 100 ms. The calls to the peer failed at once,
and the node served without the writes in 5 of 14 runs (HU2). It now repeats the call after 100 ms, which costs 0.1 s beside a dead peer, and goes on asking for 5 s while it serves. A loss that takes under 2 s, or peers that stay out of reach for those 5 s, still go unnoticed.

## Two memories that disagree

We tried for a long time to decide which of two memories is the later one, and to keep only that.

1. Of two that had parted, a new node took the first to arrive, and served without 50 lost writes in 2 of 6 starts (HT1). Keeping both until it goes by a log made that none. The price is [HT2](bug-HT2-a-stale-memory-stops-a-new-node.md): beside a peer that uses a revived group, it refused a sound shard in 6 of 6 starts, against none before.
2. A memory of another history counted as later only if its node had itself left the earlier one. A node that had missed a recovery hid a loss after it, again in 2 of 6 starts (HS1). So a descendant became later than its ancestors.
3. Two restores of one backup are siblings, and neither is later (HS2).

The third case showed that the question was wrong. **What any node has heard of a history is a lower bound for a log of that history,** and that needs no order between histories. A node keeps such rival memories until it sees another history commit, and checks a log against them just before it goes by it.
That one check replaced the two that we had added for late and parted memories. The order now decides only which history a node expects and saves. A stale memory can stop a node that has missed a change of history, and a node that served a log before it heard of a loss refuses the latest folders too.

Rivals then had to be saved and told to others, since the memory of an undone rollback displaced that of a real loss (HR1). That in turn had two flaws. A log that merely lagged erased the saved rival until it had parted from it (VV1); real stores elected a leader too soon to show that, in four tries.
And one store's false report could be saved as a rival, against the rule of two (VV2).
