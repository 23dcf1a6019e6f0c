# TN1: Tenants whose HA senders had the same names lost series

- **Found by** a model that tested tenants.
- **How it showed.** Three of six tenants lost all of a sender's samples.
- **Cause.** The book kept senders by their names alone.
- **Fix.** Each group, whose hash has the tenant, has its own senders. Ids stay, so no turn changes hands at the upgrade.
- **Cost.** It needs cluster version 3. Targets that were wrongly merged before may stay so.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "tenants".
