# E2: a trim between scalars is an error, and a panic costs one query

**Showed:** The rule `scalar(x) >/ 5` killed each query node in turn.

**Cause:** The operator gave the scalar no row, and `root.query` read that row outside any `Recover`.

**Fix:** `binary` returns Prometheus's error. `plan.New`, `root.Query`, `query.Node.Query`, the fuser and the workers of a shuffle now all recover.

**Test:** `query/root`: `testdata/odd`, `TestAPanicCostsOneQuery`; `plan`: `TestAPanicInPlanningIsAnError`.
