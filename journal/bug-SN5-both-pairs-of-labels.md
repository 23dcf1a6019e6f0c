# SN5: A series with both pairs of HA labels merged two replicas

- **Found by** a model that tested senders.
- **How it showed.** A federated pair was stored twice in one series.
- **Cause.** Both replica labels were dropped, but only the first named the sender.
- **Fix.** Differing values all name the sender. Keeping the second label would double pairs that set both.
- **Cost.** It needs cluster version 3. Such a sender gets a new name then, which may cost one takeover.
- **Test.** `TestASenderIsNamedByEachReplicaLabelThatIsDropped` in `internal/ingest`.
