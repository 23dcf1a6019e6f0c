# QX2: the sides of a ratio are of one age in and around a subquery too

**Showed.** With no fault, 10 ms after a write, `last_over_time((sum(m) / count(m))[2m:1m])` and `sum(m) / last_over_time(count(m)[2m:1m])` were 2, though all values were 1.
**Cause.** [Q9](bug-Q9-parts-of-one-age.md)'s rule for a side of a ratio ended at a subquery. So one side came from the cache, without a write that the feed had yet to report, and the other read that write.
**Fix.** Standing beside another read counts at any depth (`plan.RoleOf`).
**Test.** `query.TestSoAreThoseInAndBesideASubquery`.
**Cost.** A subquery that stands beside another read computes its unsealed inner steps again for each new outer step. The benchmarks have no such query.
