# XR3: while shard 0 has no leader, a limit gives 400 for 503

- **Found by** a model that checked a record of requests, and as XW3 by one that tested windows.
- **Showed.** Two stores of shard 0 were paused while a narrow job grew past its quota and a shard's limit. 900 of 1,500 series got 400, with six of nine shards empty.
- **Cause.** A node that hears nothing from shard 0 *insisted*, to get past the quota. That also told the shard that the key could get no other window, so its limit refused for good.
- **Fix.** No node insists any more. It sends the key's row without the quota, which only the leader reads, so no message and no rule of `Apply` has changed. A limit still turns the series back, and that gives 503 until shard 0 has made another window.
- **Cost.** None.
- **Test.** `TestALimitInANarrowWindowWaitsForShardZero`.
