# RD7: A late standby's fast timestamps were stored beside the holder's

- **Found by** a model that checked a record of requests.
- **Cause.** Only a prompt sender's were ruled on by its `up`.
- **Fix.** From version 3 on, that holds for an `up` of up to 10 minutes ago. A standby may be later than its exporter is fast, and then won turns among a dead holder's last samples. So a target also remembers its exporter's lead, and a sample with that lead goes by its sender's `up` while that is out of turn.
- **Test.** `TestAnExportersFastClockCostsItsTargetNothing` in `internal/ingest`.
