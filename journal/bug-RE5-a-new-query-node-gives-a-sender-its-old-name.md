# RE5: A query node on an empty folder made a sender its own standby

- **Found by** a model that checked a record of requests.
- **Showed.** A sender with both pairs of HA labels lost the scrapes that went through a node which had not yet reached the cluster's version.
- **Cause.** The node's own version chose the sender's id.
- **Fix.** It sends both ids, and the deciding shard chooses.
- **Left,** by reading. Such a node still puts alerts into 0.2.0's families, so a standby's alerts may be stored beside the holder's meanwhile.
- **Test.** `TestAQueryNodeThatHasYetToHearTheVersionNamesNoOtherSender` in `internal/ingest`.
