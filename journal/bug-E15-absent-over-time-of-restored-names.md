# E15: `absent_over_time` of rows with restored names goes to the engine

**Showed:** It got 422 where Prometheus answers.

**Cause:** It is planned over a `last_over_time`, which drops such names again, and so made the rows collide.

**Fix:** `quirky` gives it the rule of `last_over_time`.

**Test:** `query/root`: `testdata/odd`.
