# K3: Unrelated senders that share over 256 `up` series lost their first scrapes

- **Found by** the project, as a known limit.
- **Cause.** Nothing was set aside beyond that bound.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost.
- **Test.** `TestWorldsKeepTheInvariants/a_new_shard` in `internal/ingest`.
