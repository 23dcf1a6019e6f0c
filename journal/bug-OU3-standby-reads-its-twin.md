# OU3: A standby that reads back gets its twin's samples, and wrong rates (open)

- **Found by** a model that tested what Fanout assumes of other programs.
- **Cause.** With `read_recent`, Prometheus merges those samples with its own by timestamp.
- **Failed attempt.** A reader that the query node lists as a standby got none of its group's series. With Prometheus as the reader, the tester's script then had the right rate, from 20 samples.
  But the same Prometheus on an empty disk read nothing, where it reads 20 samples today, as the manual promises. No answer is right for both: see [451](451-what-no-design-of-ha-pairs-avoids.md).
- **Test.** `TestKnownAStandbyReadsBackNoneOfItsTwinsSamples` in `internal/ingest`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
