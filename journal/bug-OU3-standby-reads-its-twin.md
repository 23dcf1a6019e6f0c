# OU3: A standby that reads back gets its twin's samples, and wrong rates (open)

- **Found by** a model that tested what Fanout assumes of other programs.
- **Cause.** With `read_recent`, Prometheus merges those samples with its own by timestamp.
- **Fix.** None is right for every reader, as [451](451-what-no-design-of-ha-pairs-avoids.md) shows. `TestKnownAStandbyReadsBackNoneOfItsTwinsSamples` in `internal/ingest` shows it. Leaving out the twin's recent turns would empty the reads of a standby that has restarted without its disk.
