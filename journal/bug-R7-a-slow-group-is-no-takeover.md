# R7: a slow group is no takeover

**Showed.** `for: 10m` took 31 minutes.

**Cause.** After leaving evaluations out, a group resumed from itself, and added each gap to the alert's beginning.

**Fix.** It only moves on. A gap counts toward `for`, as in a Prometheus that misses evaluations, unless it is over an hour.

**Test.** `rules.TestASlowGroupIsNoTakeover`.
