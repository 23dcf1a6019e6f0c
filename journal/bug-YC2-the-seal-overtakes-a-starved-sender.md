# YC2: The seal overtakes a sender that its tenant's rate starves (open)

**Found by** a model that tried to break the fix of XN3. `8d057ec8` has it too.

**How it shows.** A tenant is over its rate. One sender retries at once and takes every token, and another gets only 503. With a late window of 30 s, the second lost 17 of 100 scrapes.

**Cause.** The seal goes by the tenant's queues that have had a request taken. A refusal by the rate comes before the body is decoded, so it says nothing of its samples' age.

**Not yet tried.** A refused request could be decoded now and then, for its times.

**Test:** `TestKnownTheSealWaitsForASenderThatItsRateStarves`.
