# YN1: The holds on relabelled series took stores past their memory limit

**Found by** a model that tested the change which brought them. No release had it.

**How it showed.** With `drop_labels` and 8,000 brief series a second, stores of 128 MiB reached 200 MiB at 720,000 series.

**Cause.** Each changed series had an entry of a map until the seal had passed it, two hours after the limits on series had stopped counting it. Nothing bounded them.

**Fix.** A series with one origin keeps only that, in four bytes. The others' holds are [bounded](1190-let-a-series-have-tenures.md). The same script now peaks at 95 MiB with 1.5 million series, and at 62 without relabelling.

**Test:** `TestHoldsStaySmallHoweverManySeriesComeAndGo`.
