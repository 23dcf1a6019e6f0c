# SN2: Behind a relay, a site loses its rules' results while a replica is down

- **Found by** a model that tested senders.
- **Cause.** A request with two sites makes their label seem inner, and their targets merge.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "sites behind a relay".
