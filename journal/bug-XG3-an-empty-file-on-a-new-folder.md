# XG3: A node without a saved copy takes an empty file

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** After a restore, the new query nodes called an empty file good, and 300 days became 29.

**Cause:** Emptiness was refused only if earlier tenants were known.

**Fix:** `Parse` refuses it, and so does `fanout overrides`. An empty copy, which an earlier release may have saved, counts as `overrides: {}`, so such a node still starts. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** A new node needs `overrides: {}` in its file.

**Test:** `TestABadFileChangesNothingEvenAcrossARestart` in `internal/api/overrides`.
