# XR2: a tenant's limit refuses active series

- **Found by** a model that checked a record of requests, and as XW2 by one that tested windows.
- **Showed.** A job grew to its tenant's limit through one query node, and got a new window. Within 5 s its next samples reached another node, and over half got 400.
- **Cause.** That node's row lacked the window, so it took one shard's "unknown" for "new". Labels would have met the shard's fence, but a denied series sends none. By reading, a deposed leader's "unknown" did the same under any placement, and so did a resend that created the series before the count.
- **Fix.** `route.Router.Vouch` follows each denial. The shard takes a read index, and says whether it has the digest, unless its fence is ahead of the node's row. The node then learns the row and searches. A series that exists is granted. Stores of 8d057ec8 answer as to a probe, so the fix is whole once all stores have this build.
- **Not chosen.** Fetching shard 0's table before a denial is less code. But it mends only the old row, and all of a full tenant's writes would wait for shard 0.
- **Cost.** One more call and read index on each shard for which a request has denied series.
- **Test.** `TestAFullTenantIsRefusedOnlySeriesThatNoWindowHas`.
