# XM6: overrides pass the memory limit (open)

**Found by** a model that tested the system at its limits.

**How it shows.** In a file of 78 KB, 1,000 tenants share 20 rules by an anchor. Loading it took nodes of 256 MiB to between 264 and 298. Three requests for `/runtime_config` took one to between 466 and 527.

**Cause.** `Parse` and `Overrides.Text` expand everything, without an account.

**Proposed fix, not tried for lack of time.** Reserve by the expanded size, as rule files do, and render once.

**Test, expected to fail.** `overrides.TestKnownOverridesWithAnchorsAreRenderedOnce` counts the bytes that rendering allocates. Loading has no test.
