# Q6: a query failed when its shard moved

**Showed.** A running query got 503 after 23 s, though no node had failed.

**Cause.** A job kept the stores that it left with, and asked each once.

**Fix.** If a job loses a shard after 200 ms or more, and the newest view still covers it, the job goes out again, up to four times in all. A real loss fails the second round at once.

**Test.** `dispatch.TestAJobGoesOutAgainIfEveryStoreLeftItInTurn`.

**Cost.** The other shards' work is repeated.
