# RC1: The last replica stops answering for the present after 24 s (open)

**Found by:** a model that checked a record of requests, on release 0.2.0.

**How it showed:** With two replicas killed, queries of the present got 503 from 24.3 s after the last write. P25 says 30.

**Cause:** `Demand.MetBy` keeps 6 s of the 30 for clocks that differ and for the age of a report.

**Why it is open:** The last replica cannot tell dead peers from cut-off ones, which may have acknowledged a write just after its last commit. Promise 2 demands that write 30 s later. P25 demands an answer until that same moment.
Both hold only if the replica knows the age of that commit exactly, and neither its clock nor the delay of the leader's message is exact. So some margin must stay, and promise 2 comes first. A smaller one, from the measured skew, has not been tried.

**Test:** `TestKnownTheLastReplicaAnswersForThePresentForThirtySeconds` in `internal/cluster/feed`.
