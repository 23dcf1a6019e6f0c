# Q10: the only query on a cluster got 429

**Showed.** A ratio of two slow halves got 429 after 25 s.

**Cause.** Its second fragment waited for its first, and a request counted as begun only once a fragment had ended.

**Fix.** No fragment is refused, or taken for a sign of overload, while the stores have another of its request.

**Test.** `admit.TestARequestThatWaitsOnlyForItselfIsNeitherRefusedNorAnOverload`.
