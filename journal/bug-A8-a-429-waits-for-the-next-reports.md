# A8: reads got 429 after a shard was lost

**Showed.** In a surge, 84 of 474 reads that were sent after the loss got 429, and not 503.

**Cause.** A refusal went by reports up to 1.6 s old, and only a query's did even that.

**Fix.** Before any read's 429 goes out, each shard must have answered a poll that was sent after the read arrived. If one is lost instead, the answer is 503. In doubt after 1.8 s, or at the read's timeout, it is still 429.

**Test.** `api.TestA429WaitsToLearnWhetherAShardIsLost`.

**Cost.** No 429 comes sooner than the next poll, up to 0.4 s after the read arrived. It holds no memory of the pool meanwhile. A request for which the node has no memory even to parse it still gets 429 at once.
