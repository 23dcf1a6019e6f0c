# K14: a rolling upgrade fails queries (open)

**Found by** the model that [measured the release](333-measure-the-release-on-full.md).

**Showed.** At 150 million series, 32 queries got 429 and 77 took over 20 s.

**Cause.** A new build drops its cache, whose values may be another evaluator's, and is ready at once. So this is [B19](bug-B19-a-cold-cache-fails-requests.md), brought on by an upgrade.

**Not tried.** The node must compute the popular panels that it will own before it is ready, and before its peers ask it. No message lists those yet.

**Test.** `overload.TestKnownAnUpgradeFailsNoPanel`, in which 22 requests fail or take over 10 s.
