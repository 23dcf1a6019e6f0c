# K21: A series goes by another site's `up`

- **Found by** a model that tested senders.
- **Cause.** The site's label seems inner once an exporter sets it.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost. A few worlds still had an invented marker: one site's series kept the other's dead sender alive, and took its target back. So a sender whose `up` is overdue takes no target back, and of equally good `up` series, one with the sample's timestamps wins.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "an exporter that sets the site's label".
