# K8: A new standby that long shares nothing counts beside its twin (open)

- **Found by** the project, as a known limit.
- **Cause.** An unrelated sender sends the same bytes.
- **Failed attempt.** It mended this case and broke unrelated senders, which send the same. See [451](451-what-no-design-of-ha-pairs-avoids.md).
- **Test.** `TestKnownANewStandbyThatLongSharesNothingCountsOnce` in `internal/ingest`.
