# RE3: Samples that were set aside waited for an HA sender's next write

- **Found by** a model that checked a record of requests.
- **Showed.** After the query nodes restarted while the pair was silent, the seal passed 3 samples that had got 202.
- **Cause.** Only a write told a query node that a shard had orders.
- **Fix.** Each replica's report says so, and every query node looks at the reports every 2 s.
- **Cost.** While a shard has orders, every query node asks it once a second, and not only those that its senders write to.
- **Test.** `TestSamplesThatAreSetAsideAreStoredThoughNoSenderWritesAgain` in `internal/ingest`.
