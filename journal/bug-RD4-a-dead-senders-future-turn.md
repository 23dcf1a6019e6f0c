# RD4: A dead sender's fast timestamps made the survivor lose scrapes

- **Found by** a model that checked a record of requests.
- **Cause.** They won a turn in the future.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost.
- **Test.** `TestAnExportersFastClockCostsItsTargetNothing` in `internal/ingest`.
