# PW1: the plan names the wrong shards (open)

**Found by** a model that tried the web page in Chromium.

**How it shows.** The reply to a query of one job says that one of six shards was asked. The page's plan says "× 6" and "on every shard".

**Cause.** query/plan.js and query/query.js show the cluster's count.

**Proposed fix, not tried for lack of time.** Show the shards that each stage asked.

**Test, expected to fail.** `e2e.TestKnownThePlanNamesTheShardsThatWereAsked`.
