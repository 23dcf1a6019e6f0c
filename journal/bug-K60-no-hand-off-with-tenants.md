# K60: with `--tenants` or OTLP, a query node that is short of cores holds up its senders (mended in part)

**Found by** the model that built the hand-off of writes.

**Showed.** Such a node handed no write to the others.

**Cause.** A tenant's limits are held to by the node that its senders reach, and only remote write had a message for a hand-off.

**Fix.** From cluster version 3, a second message carries the tenant, the encoding and OTLP's settings. A helper that would translate otherwise gives the request back.

**Open.** A tenant with a limit on series or samples is not handed off. Those limits are exact only through one node, so a hand-off would let it pass them.

**Cost.** The usage of a tenant's writes is counted on the node that decoded them.

**Tests.** `ingest.TestATenantsWritesAreHandedOffFromVersion3`, `TestOTLPIsHandedToANodeThatTranslatesItAlike`. `TestKnownTheWritesOfATenantWithALimitAreHandedOff` is expected to fail.
