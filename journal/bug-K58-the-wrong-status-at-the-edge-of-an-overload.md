# K58: the wrong status at the edge of an overload (mended in part)

**Found by** the models that built [admission](essay-admission.md).

**Showed.** In a surge's first second, a short timeout gives 503 for 429. A lost shard gives 429 for 503 if it is still in doubt after 1.8 s, or the node has no memory to parse the request. A node that wakes into an overload refuses only after 25 s.

**Cause.** In each, the node must answer before it knows. In the first, it learns of the queue at the owner only from a refusal, and a queue refuses nothing until it has stood for a second.

**Fix.** From cluster version 3, a request that has waited for its owner for three quarters of its time asks it whether it is overloaded. That costs one call for each such request.

A refusal now also pings a shard's stores as soon as all have missed a report. Before, `api.TestA429WaitsToLearnWhetherAShardIsLost` got 429 for a lost shard in 7 runs of 200, and now in none of 300.

**Not chosen.** The owner could refuse just before the deadline, but others who wait for the same steps, with more time, would be refused too.

**Open.** The other cases. A shard that is in doubt is not known to be lost. Without its 15 s of grace a node that wakes refuses in time, but also refuses a pile that it has room for: `admit.TestAPauseIsNoOverloadInAnyQueue` failed.

The fault `pause-query` shows that last case on two cores, with the race detector ([1011](1011-take-shared-locks-off-a-reads-way.md)).

**Tests.** `overload.TestAShortTimeoutInASurgeIsPutDownToTheSurge`, and `admit.TestKnownANodeThatWakesIntoAnOverloadRefusesInTime`, which is expected to fail.
