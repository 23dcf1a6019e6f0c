# RC1: The last replica stops answering for the present after 24 s (open)

**Found by:** a model that checked a record of requests, on release 0.2.0.

**How it showed:** With two replicas killed, queries of the present got 503 from 24.3 s after the last write. P25 says 30.

**Cause:** `Demand.MetBy` keeps 6 s of the 30 for clocks that differ and for the age of a report.

**Why it is open:** The last replica cannot tell dead peers from cut-off ones, which may have acknowledged a write just after its last commit. Promise 2 demands that write 30 s later. P25 demands an answer until that same moment.
Both hold only if the replica knows the age of that commit exactly, and neither its clock nor the delay of the leader's message is exact. So some margin must stay, and promise 2 comes first.

**What failed:** A margin of 1 s. The replica then answered at 29 s, but `TestFreshnessHoldsByWhicheverClockIsRight`, which demands a refusal at 28 s, failed. By reading, no margin under 4.6 s is safe: a cached answer goes by a report that may be 1.6 s old, and a query's end by a clock that may be 3 s off.
The measured skew cannot replace those 3 s, since the end is by the client's clock, which no node measures. That would gain 1.4 s, leave no slack, and still miss P25, so the margin stays.

**Test:** `TestKnownTheLastReplicaAnswersForThePresentForThirtySeconds` in `internal/cluster/feed`.

**Looked at again.** A query's arrival bounds what is due, so the client's clock could be left out of the margin, and a report's age could be counted exactly. The replicas' copies of the shard's clock may still differ by 3 s, so that reaches 27 s at best.
The other way is for the majority to hold its acknowledgements for the margin whenever a replica falls silent, which would stall writes for 6 s at each such fault. Neither was built.
