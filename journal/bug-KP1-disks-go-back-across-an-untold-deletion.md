# KP1: all disks of a shard go back across the end of a series that it had not told of

- **Found by** the model that wrote [catching up](822-merge-doubles-before-serving.md), by reasoning. It needs windows, and is beyond the fault model.
- **Showed.** A series expired, and began again on another shard. All three disks of its first shard were put back, and both shards then answered for it.
- **Fixed in part.** A shard now tells shard 0 of each step of expiry, as it does of a deletion, and shard 0 tells all others of its own. That is a call and a log entry an hour each way for each shard, from the cluster's second day on. `TestAShardNoticesThatAllItsDisksLackAnExpiry` failed in all three of its cases before.
- **What is left.** The disks go back before the shard has told. That takes milliseconds, or as long as shard 0 has no leader, which is the case that the test has.
  By reading, a shard also misses its loss if it deletes series or hears of a newer floor before it has asked shard 0.
- **Why it is open.** A shard could say that a series is absent only once it has told of its end. New series would then wait for shard 0 after each deletion and each hour, and shard 0's own for every shard. That was not built.
