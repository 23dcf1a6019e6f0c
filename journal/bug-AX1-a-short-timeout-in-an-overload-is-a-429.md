# AX1: a short timeout in an overload gave 503

**Showed.** A request with `timeout=1s` got 503 `timeout`, though it had only waited.

**Cause.** A timeout became a 429 only once the node's own queue had stood for a second and was long. A query's owner did not know the timeout, and the node that asked it knew nothing of its queue.

**Fix.** It also does if requests were held up on the node for most of its time, or an owner has lately refused. The owner is told the timeout.

**Test.** `overload.TestAShortTimeoutInASurgeIsPutDownToTheSurge`, `admit.TestOneReadThatWaitsMakesNoPanelStaleButExplainsItsOwnTimeout`.

**Cost.** The call to an owner has one more field. In the first second of a surge that queues only on another node, a timeout is still a 503.
