# JS3: An empty `rollout.wait` became `--wait=<nil>`

**Found by:** a model that tested Fanout with outside clients, on release 0.2.0.

**How it showed:** The chart rendered the rollout's Job with a flag that is no duration.

**Cause:** Helm removes a null value before it checks the schema, and the template printed what was missing.

**Fix:** The chart refuses to render the Job, and names the value.

**Test:** `TestTheChartRefusesWhatCannotWork` in `test/release`.
