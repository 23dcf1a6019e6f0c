# RE4: A standby's held-up write brought deleted series back

- **Found by** a model that checked a record of requests.
- **Showed.** A query node was cut off with a standby's request across a deletion. The request got 202, and the series returned.
- **Cause.** Only the shards' queues had a fence, and a plea goes past them.
- **Fix.** A plea has a stamp from before its request was sent, and gets 503 if a deletion has gone through the parcels since.
- **Cost.** That went for any series and tenant, which caused [RG2](bug-RG2-a-deletion-gives-pairs-503.md).
- **Test.** `TestAStandbysHeldUpWriteUndoesNoDeletion` in `internal/ingest`.
