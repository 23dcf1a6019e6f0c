# JL3: a sweep spares a series that was first taken for another target's (open)

- **Found by** a model that traced the judge's failures ([650](650-the-ha-judges-failures-sorted.md)). It was shown only in the simulator.
- **Shows.** Two targets of one sender share a `job` and an `instance`. A series of one ends in the gap of a takeover, 334 s after they began. It gets no stale marker, and counts beside its successors for the lookback.
- **Cause.** The series came before either `up`, and was listed in the census of the target that became the other. That listing had a lease of 380 s. `spared` in `ha/sweep.go` leaves out what another target lists, until a lookback after the lease. So it takes a handover in those targets' first 11 minutes.
- **Attempt.** To spare a series only until its lease ends. The story still fails, since the lease has not ended by the takeover.
- **Open.** A census has only hashes, so it cannot tell whose labels a series has. Not to spare it would end the series of unrelated senders.
- **Test.** `TestKnownASweepEndsASeriesThatWasFirstTakenForAnotherTargets` in `internal/ingest`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
