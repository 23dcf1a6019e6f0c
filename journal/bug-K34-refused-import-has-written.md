# K34: An import that stopped at another sender had written other series

**Found by:** a model that tested imports, on release 0.2.0.

**How it showed:** A refused import had stored the series that sort before the one at which it stopped.

**Cause:** Each series was compared only when its turn came.

**Fix:** The import first goes through the whole source by the same code, and sends nothing. That pass has its own saved progress. The second compares again, so samples that came in between still stop it, though only when it reaches them.

**What failed, or was rejected:** Comparing only each day's `up` first missed recorded series, and left earlier days written. Untouched: two tenants whose imports start together, a Thanos series that has its block's label, and the reset hints of histograms.

**Cost:** The source, and what the cluster has of it, are read twice, and a bucket's blocks are downloaded twice. `--overlap=fill` refuses no sender, and reads once. The time was not measured.

**Test:** `TestARefusedImportStoresNothing` and `TestADayOfAnotherSendersTargetIsRefusedWhole` in `test/e2e`.
