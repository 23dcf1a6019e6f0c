# Q17: nodes of different evaluator versions refuse each other

**Showed.** Admitted, with no script: while two versions ran together, a query could get either's answer, or one that was half of each.
**Cause.** Replies of another evaluator were used, and only kept out of the cache.
**Fix.** The evaluator's version is the thousands of the protocol's, so no link joins two. The marks on replies, and their path through the cache, are deleted.
**Test.** `transport.TestEveryVersionOfTheProtocolHasOneEvaluator`, beside the test that versions must overlap.
**Cost.** An upgrade that changes an answer cannot roll. None has so far, since each release has spoken one version of the protocol.
