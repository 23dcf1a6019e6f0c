# RD3: a sample that got 400 for a limit on series appeared later

**Found by** a model that checked a record of requests.

**How it showed.** A write timed out at a paused query node, and its resend got 400 from another. The limit was raised, the node went on, and the sample was stored.

**Cause.** That of [K6](bug-K6-fence-writes-from-before-a-deletion.md). The node took the request for new, and sent again whatever a shard turned back.

**Fix.** A request that has been held for a second gets 503 if its shard has since refused a series and got room. No shard knows what a tenant's limit has refused. So a request also gets 503 if it lay unread for 8 s, or for 250 ms and its sender has left.

**What failed.** At first that 503 held the seal. In the fault `runaway`, limits get room every 10 s and some senders leave early, so the seal stood still for over two minutes. An overtaken request now holds no seal.

**What stays.** A tenant's limit has no fence against a request that the network or a proxy has held, or that was read just before a pause of under 8 s. That needs the refusals in a log.

**Cost.** A paused node no longer stores the writes of senders that have given up on it.

**Tests.** `ingest.TestAnOldWriteStoresNothingThatALimitHasRefusedSince` and `TestARequestIsAsOldAsItsSocketSays`.
