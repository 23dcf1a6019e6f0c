# XW8: without shard 0, a running node cannot write a job that has a window

- **Found by** a model that tested windows.
- **Showed.** Shard 0 lost two stores within 5 s of a job's first write. Through the other query node, that job's series got 503 for the whole outage.
- **Cause.** A node asked shard 0's followers for the table only while it had no copy at all.
- **Fix.** Whenever the leader has not answered for half a second, a node asks every replica for the changes since its copy, and takes any later table.
- **Cost.** Three small calls from each query node every half second, while shard 0 has no leader. A node still cannot learn a row that no live replica has applied.
- **Test.** `TestARunningNodeFindsTheLatestKeysWhileShardZeroHasNoLeader`.
