# Q1: a read is void if its replica's contents were replaced

**Showed.** A read that was queued during a repair got a 200 that lacked series.

**Cause.** The last check compared pointers to the DB, which a repair keeps. A report of the feed had the same gap, between its safe time and its changes.

**Fix.** Each install gives the DB new `Contents`. A scan and a report take them before the replica's status, and compare them at the end.

**Test.** `TestAReadIsVoidIfItsReplicaIsReplacedAfterItHasVouched`, `TestAReportVouchesForNoChangesThatAReplacementHasTakenAway`.
