# K58: the wrong status at the edge of an overload (open)

**Found by** the models that built [admission](essay-admission.md).

**Showed.** In a surge's first second, a short timeout gives 503 for 429. A lost shard gives 429 for 503 if it is still in doubt after 1.8 s, or the node has no memory to parse the request. A node that wakes into an overload refuses only after 25 s.

**Cause.** In each, the node must answer before it knows. In the first, it learns of the queue at the owner only from a refusal, and a queue refuses nothing until it has stood for a second.

**Not tried.** An owner could say at once that it has queued a request.

**Test.** `overload.TestKnownAShortTimeoutAtTheStartOfASurgeIsPutDownToIt` has the first case.
