# TN6: Samples that were set aside appear after their series was deleted (open)

- **Found by** a model that tested tenants.
- **Cause.** A deletion matches only the index, and parcels are stored later.
- **Fix.** None was tried, and it has no test yet. [400](400-turns-for-targets-proof-for-series.md) has the plan. The deciding shard must also note a deletion, so that its log is purged.
