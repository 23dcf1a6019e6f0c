# LY1: a query node saves only what two stores have told it

**Showed.** `TestChangedMessagesCrashNoNode` failed: after every node's restart, a query node still refused a sound shard as having lost writes.

**Cause.** H19's file kept the furthest log that any one store had reported. One false report then refused the shard until an operator deleted the file.

**Fix.** The file has the furthest point that two stores' reports reach. Every acknowledged write is on two.

**Test.** `feed.TestOneFalseReportDoesNotOutliveARestart`.

**Cost.** While only one store in reach has a write, the file may lack it ([VY1](bug-VY1-remember-the-only-store-in-reach.md)).
