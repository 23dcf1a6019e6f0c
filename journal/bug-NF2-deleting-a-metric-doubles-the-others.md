# NF2: Deleting one metric doubled an HA target's other series

- **Found by** a model that tested the newest fixes. No release had it.
- **Showed.** A pod came and went while the standby was cut off, and one of its metrics was deleted. After the backlog, another metric had 13 samples in place of 7.
- **Cause.** For [K52](bug-K52-what-a-running-node-kept-of-a-deleted-series.md), a deletion of any metric forgot a target whose senders had all stopped at one scrape. But a target does not know of a sender that has yet to deliver it, nor of a stuck queue. The backlog found no turns.
- **Fix.** That rule is gone. A target is forgotten only if the selector covers all its series.
- **Cost.** A purge by other labels than the group's, `job` and `instance` leaves an ended target's labels in the book, as in 0.2.0.
- **Test.** `TestDeletingOneMetricDoublesNoOther` in `internal/ingest`. One case of `TestADeletionForgetsOnlyTargetsThatNeedNoTurns` demanded the bug, and now demands the opposite.
