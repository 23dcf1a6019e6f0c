# GY1: samples that are ahead of the log take no entries of another

**Showed.** A shard went on from two old disks (H19), and the latest disk was then found. In 14 of 300 runs its replica set nothing aside. It applied the shard's entries on top of writes that its peers
lacked, and so answered differently from them for good. A later snapshot could have erased those writes.

**Cause.** Logs are compared by terms, up to the saved commit index. A checkpoint can be ahead of that, and knows no term.

**Fix.** Each entry names the stamp of the one before, and a checkpoint keeps its last. The first entry after a load must follow it, or the replica gives way. If its log has by then become a peer's, the copy starts from the samples.

**Test.** `replica.TestTheLatestDiskIsSetAsideHoweverItCatchesUp`, `shard.TestAnEntryThatFollowsAnotherStateIsRefused`.

**Cost.** A byte or two in each entry. The formats of the log, the checkpoint and the wire change.
