# YH5: naming the tenant cuts the cluster's retention

**Found by** a model that tested the fixes of the import and of retention.

**How it showed.** The cluster kept 400d, and the files gave `team-dev` 7d. After `fanout settings --single-tenant team-dev`, 6 of 300 days were left.

**Cause.** The fix of XC1 compared the two names' entries in the files, and the old name had none.

**Fix.** `Settings.Decide` compares the new name's entry with the retention that the heir has, and refuses a shorter one if the heir has series. An empty cluster takes the name, or its first sender would be refused for nothing. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost.** A count of the heir's series, when the files have a retention for the new name.

**Test.** `TestOnlyAnEmptyClusterTakesANameThatTheOverridesKeepLessLong`.
