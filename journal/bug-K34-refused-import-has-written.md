# K34: An import that stops at another sender may have written other series (open)

**Found by:** a model that tested imports, on release 0.2.0.

**How it showed:** A refused import had stored the series that sort before the one at which it stopped.

**Cause:** Each series was compared only when its turn came.

**Fix:** In part. Each day's `up` is compared before anything of that day is sent.

**What failed, or was rejected:** Comparing every series of every day first would read the source twice, and was not built. Also untouched: two tenants whose imports start together, a Thanos series that has its block's label, and the reset hints of histograms.

**Cost:** One more read of `up` for each day.

**Test:** `TestADayOfAnotherSendersTargetIsRefusedWhole` shows the fix, and `TestKnownARefusedImportStoresNothing` what is left. Both are in `test/e2e`.
