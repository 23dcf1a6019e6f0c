# XC4: expiry changes a window inside retention (open)

**Found by** a model that tested retention and the bucket.

**How it shows.** A sealed window that begins at the edge of retention had 240 samples of a pair, with a backfill beside it. After the hour before it had expired, the cache said 240 and `no-store` 241. Of 527 random series of pairs without a backfill, 19 lost one or two samples.

**Cause.** The merge looks back beyond the window (`View.Around`), and cannot see hidden samples. `basis.alike` in query/cache drops only the steps whose own windows reach the edge.

**Proposed fix, not tried for lack of time.** Let the merge see hidden samples, and hide them afterwards. They are kept for a day longer anyway.

**Test, expected to fail.** `store.TestKnownExpiryLeavesAPairsWindowInsideRetentionAlone`.
