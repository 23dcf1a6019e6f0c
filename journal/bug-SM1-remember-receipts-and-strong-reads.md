# SM1: a query node did not remember what it had acknowledged or served

**Found** by a model that reviewed where features meet.

**Showed.** Five writes were acknowledged and read. Two stores at once went back to old disks, beside a third that lagged. The same node answered 200 without the five, in 6 of 6 tries.

**Cause.** Only the stores' reports moved the node's memory, and they come every 400 ms.

**Fix.** `Watcher.Follows` records the furthest entry that a receipt or a strong read has shown, and `confirmReads` adds what any other read has seen of the current era. Replicas are held to it. A strong read also waits until the feed has judged a new era, as a write does. [H19](bug-H19-remember-what-two-old-disks-lack.md) stays open for a node that dies within the second before it saves the file.

**Not chosen.** A poll before each strong read, as in 0.1.0, does nothing for writes that nobody has read.

**Cost.** A strong read just after an election waits for one poll.

**What failed.** Saving receipts and reads in `histories`. They are one store's word, and in `TestChangedMessagesCrashNoNode` a changed one had the shard refused after every restart. So they are saved only once two stores have reported them.

**A node that stops cleanly** now polls for those reports first, for at most 1.6 s (`feed.TestAReceiptOutlastsACleanStop`).

**A node that is killed** still forgets its last 1.4 s or so (`feed.TestKnownAReceiptOutlastsAKill`). That matters only if both old disks are from within that time, and no other query node has heard more.
We had each receipt wait for two reports and a sync of the file. With three shards on busy cores, a write's median went from 11 to 26 ms, and its p99 from 41 to 81 ms.
We did not keep that. It covered neither plain reads nor a node with one store in reach, and by reading, a query node's hung disk would stop all its writes. Every receipt also cost three polls and a pass over all shards.

**Test.** `feed.TestANodeHoldsReplicasToAReceiptThatNoReportHasShown`. Two older tests expected the node to empty its cache and answer without a write that it had served. They now expect the refusal: `query.TestOldCopiesTakeAWriteThatWasReadOutOfTheCache`, and one case of `feed.TestANodeForgetsWhatItHasReadIfTheLogGoesOnWithoutIt`.

**Fixed** by [731](731-hold-a-poll-to-the-marks.md): receipts outlast a kill (`feed.TestAReceiptOutlastsAKill`).
