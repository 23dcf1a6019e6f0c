# GW1: growing a cluster whose disks are nearly full deletes half of a shard

**Found by** a model that tested growth.

**How it showed.** Three stores with 2.5 MB free were replaced by six. The split committed, no store had room to make the child, and the parent moved on. 14,893 of 30,000 acknowledged series were then on no disk.

**Cause.** A replica gave up its files once a peer's trace showed all of the *parent's* entries. But a store that was no holder at the split sheds the child without making it, so that trace says nothing of the child. `retire`, `fetchSnapshot`, `makeRoom`, `takeExcerpt` and `mayGiveUpLog` all went by such evidence.

**Fix.** Each of them now also asks `sparesChildren` (`replica/unborn.go`), which counts reports of the child's own sound replicas. A replica that could make the child waits for two. One that cannot waits for one, since the child's holders may need to poll it. A store that has no replica of the child asks with the report of a nascent replica, so no message changes. A damaged replica that a child needs keeps trying its own files.

That alone would leave full stores stuck with a child that they cannot make. So a store now tells its peers that its disk is nearly full, in a protobuf field that 0.2.0 ignores, and a shard that is to leave such a store moves before it splits.

**Not chosen.** The leader could hold up moves until the child is born. That would not cover a snapshot between holders, and it would keep the parent's half on the full disks too.

**Cost.** A split beside a nearly full store waits for the move, which copies the child's samples twice. A replica from before a split cannot be replaced while no replica of the child is in reach. If two holders fill up after the split is proposed, the child waits for room.

**Tests.** `TestAChildOutlastsAnyFailingStepOfItsSplit` lets each step fail on one, two or three stores. Without the predicate, four of its cases delete the child's last samples. `TestSimulationOfFailingSplits` adds random faults, and `TestAShardLeavesFullStoresBeforeItSplits` shows the relief. Every simulation now checks each wipe and replacement (`auditLoss`).
