# Q18: the last replica refuses a range across the seal if a query node is down too

**Showed.** Admitted. `feed.TestKnownTheLastReplicaRefusesARangeAcrossTheSealIfAQueryNodeIsDown` shows it.

**No fix is possible.** In one world two replicas and a query node are dead, and P25 demands an answer. In the other they are only cut off, have taken a write just ahead of the seal, and have reported it
as sealed, and P17 forbids an answer without it. The survivors see the same in both: even a refused connection can be a firewall's. The second world could be ruled out only if no query node reported a seal
without the word of all others, and P20 requires the seal to move while one is down.

It matters for 30 s. After that the replica refuses every unsealed window anyway ([A7](bug-A7-a-lone-replica-answers-for-30-s.md)).
