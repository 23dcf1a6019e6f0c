# Q15: a lagging replica no longer brings back the old retention

**Showed.** After a raise of retention had returned, one query node counted 20 series and then 0.
**Cause.** A replica whose seal had passed the window could vouch for it, and then read by its own, older bound.
**Fix.** It reads by the query's bound ([Q7](bug-Q7-read-all-shards-by-one-bound.md)), which comes from the replicas that have got furthest. The count stays 20.
**Test.** `feed.TestAQueryGoesByTheRetentionOfTheReplicasThatHaveGotFurthest`, and those of Q7.
