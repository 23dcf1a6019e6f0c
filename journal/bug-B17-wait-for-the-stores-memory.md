# B17: refusals for a store's memory came late, and could hit a rule

**Showed.** Wide queries waited their turn, and got 429 after up to 16 s.

**Cause.** A fragment that found no memory twice was refused, whoever asked and however late that was.

**Fix.** That is so only in a client's first 1.5 s. A rule, or a request that has waited longer, asks again, with pauses that grow to half a second, until it is 25 s old, and keeps its place in the halved window meanwhile.

**Test.** `overload.TestARequestThatHasWaitedOutwaitsStoresWithoutMemory`.

**Cost.** Each try repeats some work. (A fixed pause of 200 ms cost 6% of the goodput.) A store keeps no memory for large rules, so one fails if all three replicas have none for 25 s.
