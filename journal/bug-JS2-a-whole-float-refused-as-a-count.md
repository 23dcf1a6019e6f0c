# JS2: `2500000.0` was refused as a setting

**Found by:** a model that tested Fanout with outside clients, on release 0.2.0.

**How it showed:** A JSON body of settings with `2500000.0` got 400. Python writes a computed limit that way.

**Cause:** The parser of amounts refused any point without a unit, because `3.000` has two readings.

**Fix:** It takes a final `.0`, which has one, in every flag and setting. `3.000` is still refused. Rewriting JSON's numbers instead would have turned the tenant `1.0` into `1`.

**Test:** `TestAmounts` in `internal/base/typed`.
