# K8: A new standby that long shares nothing counts beside its twin (open)

- **Found by** the project, as a known limit.
- **Cause.** An unrelated sender sends the same bytes.
- **Fix.** None was tried. To drop those samples would lose that sender's.
- **Test.** `TestKnownANewStandbyThatLongSharesNothingCountsOnce` in `internal/ingest`.
