# YR1: `fanout status` passed beside a query node that was not ready

**Found by** a model that checked a record of requests, on real processes.

**How it showed.** A query node had lost the stores, but answered the other's pings. A restart of the other's zone, on the status's word, failed every request.

**Cause.** The status had the readiness of only the node that was asked.

**Fix.** That node asks the others whether they are ready, and which stores they do not reach.

**Cost.** One call to each query node. The status can take 2 s beside a node that has just been paused. Nodes of earlier releases lack the call, and pass as before.

**Test.** `TestStatusFailsWhileAnotherQueryNodeIsNotReady`.
