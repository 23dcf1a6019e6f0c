# XT2, XZ4: Slow series lose their stale markers

**Found by:** models that tested HA pairs and followed up leads, on 8d057ec8.

**How it showed:** With `--lookback-delta 15m` and 5-minute scrapes, a pod was in two phases for 600 s (XT2). A lone sender's sealed answer changed once another query had made its series go through the merge (XZ4).

**Cause:** The merge dropped a marker that came 5 minutes or more after the last sample, whatever the query's lookback. The path for a lone sender kept it.

**Fix:** Every marker that the holder has sent shows, so both paths agree, and no choice depends on how far back a merge has read. A standby's slow series ends by its marker as it goes on by its samples.

**Cost:** A remote read may have two markers in a row at a takeover. A look-up may list a series of which only a marker shows, as Prometheus does.

**Test:** The scenes about slow series in `TestScenes` in `internal/storage/pairs/pairstest`.
