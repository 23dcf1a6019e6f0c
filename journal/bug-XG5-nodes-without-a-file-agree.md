# XG5: One node's file ends a retention

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** Three nodes ran without the flag. One was given `overrides: {}`, and 300 days became 29 everywhere.

**Cause:** A node without a file answered as if it had an empty one, and exported no hash.

**Fix:** It agrees to nothing, and exports the hash `none`, so `FanoutOverridesDiffer` sees it. See [1200](1200-only-a-stated-wish-shortens-a-retention.md).

**Cost:** None.

**Test:** `TestANodeThatIsSilentOrHasNoFileAgreesToNothing` in `internal/api/overrides`.
