# K2: the seal passes a sender whose only query node is cut off

**Found by** the developers of 0.2.0, by reasoning. It stays open.

**How it shows.** The sender gets 503 for longer than the late window, and then 400 for its oldest samples.

**Cause.** No word of the refusals gets out.

**Why there is no fix.** To the other nodes this is a dead zone, for which the seal must go on. [Entry 189](189-carry-refusals-between-query-nodes.md) has the proof, and the ways that were weighed.

**Test.** `store.TestKnownTheSealWaitsForASenderWhoseQueryNodeIsCutOff`.
