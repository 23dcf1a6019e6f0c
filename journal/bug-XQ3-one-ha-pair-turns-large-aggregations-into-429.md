# XQ3: one HA pair turns large aggregations into 429 (open)

**Found by** a model that tested exactness.

**How it shows.** On an idle cluster with stores of 320 MiB, a large aggregation is answered in under 10 s. Once a pair has sent one unrelated series, it gets 429 after 26 s: "other requests hold the memory". So did 5 of 15 random large aggregations.

**Cause.** A group holds 1,740 bytes of each store's pool for good. `Scatterer.Serve` opens a scan's account with all the pool's room as its limit, so a scan that grows in small steps finds the pool busy just before it is too large. Only a stage that is too large is cut into tasks.

**Proposed fix, not tried for lack of time.** Take what the pool holds for good off a scan's limit, as `OpenBesideLasting` does for writes. Also cut a stage that every replica has called busy.

**Test, expected to fail.** `scatter.TestKnownAScanIsTooLargeBesideWhatAStoreKeepsForGood`.
