# Delete a replica only on proof that another has its writes

A replica deletes data in the ordinary course of things: when its shard has moved, when a snapshot replaces its samples, and when a leader overwrites its log. Each is safe under Raft's assumptions. Old disks break those. Two old disks can carry a shard on without its latest writes ([H19](bug-H19-remember-what-two-old-disks-lack.md)),
and stores that a shard has left can *revive* it ([H21](bug-H21-go-by-the-shards-own-stores.md)). We cannot always prevent that, but the disk that still has the writes must not then erase them. Nearly all of these bugs were found by simulation or by the search.

## After a move

A store that was down while its shard moved deleted the shard's last copy, although all three new stores had lost their disks (GY5). Word of a newer configuration had been enough. It now waits until a new holder reports sound samples. That rule had to be extended to a replica with samples but no log (GZ2).
And it ran on a timer, by reports that could be 1.2 s old, so it deleted the last copies up to half a second after the new folders were replaced (GZ1). It now acts only at the moment when a report arrives. A disk can still be lost while the report is on its way, but that is no different from losing it just afterwards.

A revived group is harder. We first deleted a replica *unless* something showed a revival: an index past the move's, a leader, or a higher term. That erred both ways. In one seed of 600, two quick moves passed for a revival (HX7). And the search of commands, at `2,1,0,rest+skew`, found that the last replica of a revived group
looks like one that was only down, since the entries that would tell have been cut from every log (GY6).

So we turned the burden of proof round. A state machine keeps a *timeline* of its last 32 leaders' eras, which outlasts the log's cuts, and no two logs that have parted share an era. A replica is deleted only if its successor's timeline reaches its own, and is otherwise set aside.
A store that was down over a move and also over a recovery, or 32 changes of leader, leaves a needless copy.

The proof then turned out to have three gaps.

- **Only applied entries are in a timeline** (AW1). A replica now first applies what it knows to be committed, and is set aside if its log goes on under a leader of which the successor has applied nothing. Our first version was too eager, and 19 of 600 fresh seeds left a copy after an ordinary move. Now none of 700 does.
  A store that stops within a sync or two of an election, and is down over a move, still leaves one.
- **A damaged replica has no timeline,** and one with a full disk has not applied its last entries (AW5). Setting all of those aside was tried, but a move is the remedy for a full disk and must need no room. So logs are compared too. A *trace* is a timeline with the last index of each of the last 32 leaders,
  and a successor that has a later entry of the same leader has all that came before. A log takes 8 more bytes of memory an entry.
- **An unreadable log was given up** because the new voters had logs of their own (GV5). A replica that the shard has left is now judged by traces like any other, and waits if it must be set aside and cannot be read.

## A leader that slept through a move

A leader was paused and cut off while its shard moved. It woke beside two old disks, which followed it in its old term, and it acknowledged a write. All three were killed before it had saved that commit, and the write then looked like one that any deposed leader leaves unfinished. It was deleted in 8 of 8 seeds (GU1).

Our first fix measured silence: the leader stepped down if one voter had restarted and the other had been silent for 5 s. That failed if the leader's clocks had stood still. It also deposed a leader beside a very slow disk (GT3). At 0.9 s a sync, writes stalled for 15 s in place of 4.5, and at 2 s none succeeded in 40 s, over 12 terms.
When we let any message count as a sign of life, a message that had waited out the pause lost the write again, in 17 of 24 runs (VV4). We then counted silence from when a message was sent.

The rule that stayed reads no clock, and all that code is gone. A leader ignores the answers of a process that has started since its election, until a read index has confirmed its lead without that process. It steps down if too few are left for that, or if they take over half a second.
That costs a round of heartbeats when a follower restarts, and a stall some 0.3 s longer if the other follower is slow just then.

Two corrections followed. The leader could step down, be elected again at once, and acknowledge the write in its new term before any disk had saved a commit of that term (GM1). A write is now acknowledged only if its own leader committed it in its own term, and is otherwise sent again.
And a store that had merely deleted one shard passed for restarted in all the others (GN1). With the third store away, each move stalled their writes for 1.2 s, and for up to 5.2 s when one followed another. A store that keeps its term now redraws only the lower half of its incarnation, and leaders go by the upper half.

## When the latest disk is found

Say that a shard has gone on from two old disks, and the latest disk then returns. It must be set aside however it catches up, and each way of catching up had its own hole.

| How it lost the writes | Fix |
| --- | --- |
| Its checkpoint was ahead of its saved commit index, and a checkpoint knows no term. In 14 of 300 runs it applied the shard's entries on top of its own, and answered differently for good (GY1) | Each entry names the stamp of the one before, in a byte or two, and the first entry after a load must follow the checkpoint's |
| As one of two voters it dropped its log at once, so its copy lacked the writes since its last checkpoint (GY2) | It first saves all that it has committed. Writes wait for that checkpoint |
| It had kept running, and Raft answers an append from before its commit index without comparing terms. It acknowledged entries that it lacked (GY3) | It drops an append that would replace a committed entry, and starts over as after a restart. So one false message ends nothing |
| Its samples did not load, so it had no timeline, and it dropped its log for a snapshot (GV1) | A log is dropped or cut only on a peer's trace that shows its committed entries |
| It had neither a log nor samples that load, and passed for empty (GV2) | Such samples are set aside, and the whole shard is fetched |
| It had no room for the shard twice, and deleted its samples before comparing timelines (GV4) | They go only if a peer's report shows that it has them all. The price is [GU6](bug-GU6-a-full-store-that-was-long-away.md) |

Seed 9000038 of `TestOperatorsLoseNothing`, far beyond those that CI runs, still reports an erased write, and we judge that it is no loss. A replica cut its log on a peer's trace a moment after the operator had moved both peers' folders away. The write is in both folders, and in the replica's archive.
No replica can know that a peer has gone since its last report. We left the test unchanged, since it would miss a real cut without a trace if it counted the archive.

Too much caution is a bug too. Since [GM2](bug-GM2-a-folder-that-is-put-back-loses-its-last-write.md), an entry that two voters were found with is not overwritten. A repair could spread a dead leader's unfinished write to a second store, and kills during an election then had two sound replicas set aside (GQ1).
A repair now copies only a log that reaches the end of the best one that its poll has shown. After that store has been away for 40 s, a waiting replica joins 2 to 3 s later, and `fanout recover` on it takes 2 s longer.
