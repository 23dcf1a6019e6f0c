# Q12: two slow queries made every panel stale

**Showed.** A timely sample showed after 10.8 s, while two stores of three were idle.

**Cause.** The heaviest class began with one place, and one fragment that waited for it passed for a long queue.

**Fix.** An idle window of that class has a place for each zone that is up to date. A queue is long only if at least four groups wait for other requests.

**Test.** `overload.TestTwoSlowQueriesAreNoOverload`, `admit.TestOneReadThatWaitsMakesNoPanelStaleButExplainsItsOwnTimeout`. `query.TestARequestIsGivenUpOnlyInAnOverload` took one waiting read for an overload, and now has four.

**Cost.** The first three heaviest reads of each query node go out even if the zones are busy with other nodes'.
