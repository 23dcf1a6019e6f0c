# B19: requests fail while a cold cache fills (open)

**Showed.** With 20 million series on one machine it took minutes to fill, 3 to 11% of the requests failed, and rules were slow.

**Cause.** Computing every panel once is more than the stores can do while its first clients wait.

**Not tried.** No order of work answers more than the cores compute, so only more capacity would help.

**Test.** `overload.TestKnownAColdCacheFailsNoRequest`.
