# SN6: A new shard loses the first scrapes of new targets

- **Found by** a model that tested senders.
- **Cause.** `expects` takes it for a twin for ten minutes.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "a new shard".
