# YH6: an import stops at a tenant's own retention

**Found by** a model that tested the fixes of the import and of retention.

**How it showed.** An import into a tenant that keeps 6h, with `--since` just inside that, failed when its oldest samples expired on the way.

**Cause.** The fix of UX3 took any retention but the cluster's to mean that the tenant's series differ in theirs.

**Fix.** The settings show the shortest retention that the asker's series may have, beside the longest. The import compares the two.

**Cost.** A tenant learns the duration of the shortest filter that may concern it. Through a query node of 8d057ec8 the import still stops.

**Test.** `TestATenantsOwnRetentionIsThatOfAllItsSeriesButForAFilter`. It checks the reply, since the import needs over a minute to show this.
