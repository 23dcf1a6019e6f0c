# RC2: With tenants, the 503 for a lost shard named none

**Found by:** a model that checked a record of requests, on release 0.2.0.

**How it showed:** Shard 0 was lost and a query node restarted. Reads got "no store has told this node the cluster's settings yet".

**Cause:** A request's tenant depends on the settings, and was looked up before the shards.

**Fix:** Where the settings are unknown, a read first waits for the shards as any other does, and fails with their names.

**Test:** `TestATenantsReadNamesTheLostShardsAfterARestart` in `test/e2e`.
