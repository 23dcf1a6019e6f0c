# RD5: One series that was too new doubled its target

- **Found by** a model that checked a record of requests.
- **Cause.** A claim whose last time was too new listed no series, so the senders never proved a pair.
- **Fix.** From version 3 on, such times are cut off before the ruling. That claim waits for the log.
- **Test.** `TestAnExportersFastClockCostsItsTargetNothing` in `internal/ingest`.
