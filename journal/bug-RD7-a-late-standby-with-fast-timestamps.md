# RD7: A late standby's fast timestamps were stored beside the holder's

- **Found by** a model that checked a record of requests.
- **Cause.** Only a prompt sender's were ruled on by its `up`.
- **Fix.** From version 3 on, that holds for an `up` of up to 10 minutes ago. It does not cover a standby that is later than its exporter is fast.
- **Test.** `TestAnExportersFastClockCostsItsTargetNothing` in `internal/ingest`.
