# K1: Shards that divide one target lose series

- **Found by** a model that tested senders.
- **Cause.** They share an `up`, and so count as a pair.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "shards that divide one target".
