# HW3: A standby's exemplars are kept if its scrape is larger than a request (open)

- **Found by** a model that tested HA pairs with real Prometheus servers.
- **Cause.** Only samples are ruled on, and the exemplar comes in a later request.
- **Failed attempt.** A query node dropped those of a sender that it lists as a standby. It then lost the exemplar of a target that only that sender has, whose samples went through another node.
- **Left to try.** A call that asks the deciding shard whose turn it is, and changes nothing.
- **Test.** `ingest.TestKnownAStandbysExemplarIsDroppedWithoutItsSample`.

Cluster version 4 stores both senders' samples, and so keeps both senders' exemplars: see [773](773-exemplars-live-in-their-series-shard.md).
