# K22: Two equal outages made the next gap longer

- **Found by** the project, as a known limit.
- **Cause.** They pass for the interval, so the turn reaches too far.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost.
- **Test.** `TestEqualOutagesMakeNoGapLonger` in `internal/ingest`.
