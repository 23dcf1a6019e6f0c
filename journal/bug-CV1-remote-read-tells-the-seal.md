# CV1: a remote read did not tell the seal

**Showed.** No 200 of `/api/v1/read` had `Fanout-Sealed-Through`, which P19 promises on every successful query. So an export could not know which of its samples were final. The samples were right.

**Cause.** Each handler sets the header, and this one did not.

**Fix.** It gives the seal of the request's first query, which the later ones have reached too.

**Test.** `e2e.TestRemoteReadReturnsRawSamples`.
