# SN1: A lone site loses the first scrapes of new targets

- **Found by** a model that tested senders.
- **Cause.** Sites share a sender's rank and twins, so it waits for another site's replica.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost. At first a target with one scrape showed only after 5 minutes, so the wait now goes by the sender's slowest interval.
- **Test.** `TestWorldsKeepTheInvariants` in `internal/ingest`, kind "a lone site beside a large pair".
