# AN1: dead links of writes were found out late

**Showed.** A query node's connections for writes all lost their packets, as when a firewall forgets them, while new ones could be made. Writes stalled for up to 7.6 s of the 8 s that they may take.
Before [AS1](bug-AS1-receipts-wait-behind-reads.md) it was 5.3 s.

**Cause.** A link is dialled anew 5 s after a ping that got no answer. Polls used to ping every link. A write pinged only the leader's, and waited for its copies on the others, which are pinged every 2.5 s.

**Fix.** The question of who leads has a ping with it (`write.Leader`). Every write that waits asks it of the followers, and so does a backfill. The stall was then 5.6 s in five runs.

**Test.** `ingest.TestAWriteGivesUpAllDeadLinksAtOnce`.
