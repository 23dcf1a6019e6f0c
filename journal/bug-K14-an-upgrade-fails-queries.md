# K14: a rolling upgrade fails queries

**Found by** the model that [measured the release](333-measure-the-release-on-full.md).

**Showed.** At 150 million series, 32 queries got 429 and 77 took over 20 s.

**Cause.** A new build drops its cache, whose values may be another evaluator's, and is ready at once. So this is [B19](bug-B19-a-cold-cache-fails-requests.md), brought on by an upgrade.

**Tried.** In a prototype a new node asked its peers for the texts of their panels, and computed them one by one before it took requests. In the test's simulation, run for four minutes longer, no request failed or was late, where 46 had been. Each node took 39 to 45 s.
It was not kept, for two reasons. A node of 0.2.0 has no such list, so it cannot mend an upgrade from there. And the prototype lacked a bound on the list, its purge after a deletion, and an end to the wait when the last ready peer goes. It is the likely fix for later upgrades.
To take the peers' values would be quicker, but another build's must not reach the cache.

**Fix.** [The cache outlives a build](950-keep-the-cache-across-builds.md).

**Test.** `overload.TestAnUpgradeFailsNoPanel`, in which 22 requests had failed or taken over 10 s.
