# RD3: a sample that got 400 for a limit on series appeared later

**Found by** a model that checked a record of requests.

**How it showed.** A write timed out at a paused query node, and its resend got 400 from another. The limit was raised, the node went on, and the sample was stored.

**Cause.** That of [K6](bug-K6-fence-writes-from-before-a-deletion.md). The node took the request for new, and sent again whatever a shard turned back.

**Fix.** A request that has been held for a second gets 503 if its shard has since refused a series of one of its jobs' metrics, and got room. Each replica remembers 1,024 of those, and beyond that takes all for refused. No shard knows what a tenant's limit has refused. So a request also gets 503 if it lay unread for 8 s, or for 250 ms and its sender has left. So does one of that age whose sender has left by the time that its new series are granted. So does any that the node had when it was paused, if its sender has left by the time that a batch is made.

**What failed.** At first that 503 held the seal. In the fault `runaway`, limits get room every 10 s and some senders leave early, so the seal stood still for over two minutes. An overtaken request now holds no seal.
The fence also failed every held request of a shard whenever a limit there got room, so one runaway metric cost other jobs' senders 503s.

**Open.** A tenant's limit has no fence against a request that the network or a proxy has held. A batch that was leaving just as its node was paused is such a request.
For a proxy there can be none: as in K6, a proxy's copy has the same bytes, at the same time, as a sender's who tries again after the limit was raised, and that must be stored. The attempt to go by the sender's leaving catches only senders that leave.

**Cost.** A paused node no longer stores the writes of senders that have given up on it.

**Tests.** `ingest.TestAnOldWriteStoresNothingThatALimitHasRefusedSince`, `TestARequestIsAsOldAsItsSocketSays`, `TestALimitThatGetsRoomFailsNoWriteOfOtherMetrics`, `TestAWriteThatAPauseHasHeldStoresNothingThatATenantsLimitHasRefused` and `TestAWriteThatItsSenderHasGivenUpBeginsNoSeriesOfALimitedTenant`. `TestKnownAWriteThatAProxyHasHeldStoresNothingThatATenantsLimitHasRefused` is expected to fail.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
