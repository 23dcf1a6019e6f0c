# K43: query nodes of two releases can answer a sealed window differently

**Found by** the developers of 0.2.0, by reasoning. It stays open, and breaks P17.

**How it shows.** A release changes a function. Until all query nodes are replaced, the answer depends on which one is asked.

**Why it stays.** Whenever the new answer takes effect, it differs from the bytes that were given before. So a release that mends a function cannot keep P17 for it. To give the old answer until `upgrade --finish` would only make that one moment, and a binary that links one Prometheus often cannot ([131](131-an-answer-is-the-query-nodes-own.md)). That was not tried.

**What failed.** A prototype gave 503 for a changed function until `upgrade --finish`, and was upgraded to a made-up next release. No two nodes then disagreed at one time.
But from the last query node's restart to the finish, all refused the query, which breaks L2. And after the finish, the sealed window gave 0.017 where it had given 57.3, so P17 broke all the same.
Only the old answer or a 503 for good would keep P17.

**The upgrade from 0.2.0 changes no function.** Both releases have evaluator 7 and the same Prometheus. In `upgrade.TestAnUpgradeFromTheLastReleaseChangesNoSealedAnswer`, 161 queries that call every stable function give the same bytes through both query nodes at each step. The exception is amd64 without FMA, where [SG1](bug-SG1-bytes-depend-on-fma.md) changes the last bits of `exp` and `^`.

**Test.** `upgrade.TestKnownQueryNodesOfTwoReleasesAgreeOnASealedWindow`, with a made-up next release.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
