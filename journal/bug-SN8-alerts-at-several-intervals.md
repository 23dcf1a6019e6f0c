# SN8: A healthy pair's firing alerts vanish

- **Found by** a model that tested senders.
- **Cause.** A job's alerts are one target with one cadence.
- **Fix.** From version 3 on, `alertname` is part of an alert's family. Each firing rule then costs a target's memory.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "alerts at several intervals".
