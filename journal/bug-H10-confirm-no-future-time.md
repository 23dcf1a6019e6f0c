# H10: `--confirm-gap` believed a dead store

**Showed.** A store died while the clocks were a year ahead. With all clocks right again, `status` still advised `--confirm-gap`, which hid 60 of 60 samples and sealed the next year.

**Cause.** The gap came from any store's last report, and shards moved their clocks to any confirmed time.

**Fix.** Only stores in reach report gaps. The command refuses a gap that ends after the query node's own clock. And each shard accepts a confirmation only as far as its clocks show, which also closes that part of S5.

**Test.** `feed.TestAStoreThatIsOutOfReachReportsNoGap`, `shard.TestNobodyCanConfirmTheFuture`.
