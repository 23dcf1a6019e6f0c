# K21: A series goes by another site's `up`

- **Found by** a model that tested senders.
- **Cause.** The site's label seems inner once an exporter sets it.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost. In 2 of 100 worlds the site still gets one stale marker that it did not send; not traced.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "an exporter that sets the site's label".
