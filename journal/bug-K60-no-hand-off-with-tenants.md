# K60: with `--tenants` or OTLP, a query node that is short of cores holds up its senders (open)

**Found by** the model that built the hand-off of writes.

**Showed.** Such a node hands no write to the others.

**Cause.** A tenant's limits are held to by the node that its senders reach, and only remote write has a message for a hand-off.

**Not tried.** The message would need the tenant. And `--max-series` is exact only through one node, so a limited tenant could still not be handed off.

**Test.** `ingest.TestKnownANodeWithTenantsHelpsOneThatIsShortOfCores`.
