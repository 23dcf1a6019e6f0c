# O6b: OTLP refused attribute names that Prometheus takes

**Found by:** a model that tested the public interfaces, on release 0.2.0.

**How it showed:** A point with the attribute `区` got 400. Prometheus stores it with the label `key_`.

**Cause:** Fanout had its own rule for which names the translation refuses.

**Fix:** It asks the translation about any name that has no letter or digit.

**Test:** `TestAnAttributeThatPrometheusRenamesIsTaken` in `internal/ingest`.
