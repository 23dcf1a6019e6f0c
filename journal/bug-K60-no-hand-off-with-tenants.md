# K60: with `--tenants` or OTLP, a query node that is short of cores holds up its senders

**Found by** the model that built the hand-off of writes.

**Showed.** Such a node handed no write to the others.

**Cause.** A tenant's limits are held to by the node that its senders reach, and only remote write had a message for a hand-off.

**Fix.** From cluster version 3, a second message carries the tenant, the encoding and OTLP's settings. A helper that would translate otherwise gives the request back.

**Tenants with limits** were at first left out, since a limit on series is exact only through one node. But only new series need that node, and few requests have any. So from cluster version 4 a helper stores what it can,
and gives such a request back. A rate holds across nodes anyway, so only a tenant that has spent half of its burst stays on its own node. A tenant whose every request has new series gains nothing, and costs the helper its work.

**Cost.** The usage of a tenant's writes is counted on the node that decoded them.

**Tests.** `ingest.TestATenantsWritesAreHandedOffFromVersion3`, `TestOTLPIsHandedToANodeThatTranslatesItAlike`. `TestOnlyTheNodeThatASenderReachesGrantsItsSeries`, `TestATenantsWritesAreHandedOffUnlessItNearsItsRate`.
