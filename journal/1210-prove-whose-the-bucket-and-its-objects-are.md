# Prove whose the bucket and its objects are

## Problem, and how we knew

Two scripts lost cold days on real processes: [XC2](bug-XC2-a-shard-without-objects-marks-the-wrong-bucket.md) and [XC3](bug-XC3-a-restored-twin-deletes-live-days.md).
In both, one node took an absence for proof: no object in its own shard, or no claim by another cluster.

## Options

Only the chosen ones were built. The others were judged by reading.

| For the marker | |
| --- | --- |
| Record the marking in the settings | It needs cluster version 5, so a cluster at version 4 stays exposed. A path that was mistyped at first could never be corrected |
| Ask all shards whether they list objects | It misses a bucket that was marked weeks before the first day turns cold |
| **The same, and each store notes in a file where it has seen the marker** | It works at once, and the last release ignores the file |

| For twins | |
| --- | --- |
| Claim each object before it is put | It does not protect a former cluster that runs the last release, and each turn leaves a file that somebody must remove |
| Delete only what this history has once listed | A backup can have objects that the former cluster has yet to claim. A twin with a shorter retention would delete those |
| Delete nothing beside a twin | After each recovery of shard 0 nothing would go until an operator acts |
| **Beside a twin, delete only what this history began to use after its first survey** | It needs one more list in the claims |

## Choice

The last row of each table. A twin that still runs the last release goes by its own rule, and can delete as before.
