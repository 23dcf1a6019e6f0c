# GW3: while shard 0 moved, a change of settings reached only some shards

**Found** by a model that tested rules.

**Showed.** With all nodes running, `fanout settings` failed, and 10 s later 56 of 100 new series were refused by the old limit.

**Cause.** `askDecided` asked the stores that should have shard 0. None had it yet. `sendToPeers` and `partners` also took the wanted stores for the holders, so a retired store passed on no word of refused senders, and looked for no peer of an older release.

**Fix.** If the wanted stores know nothing, or are silent for 500 ms, it asks all that may have the shard (`Topology.Candidates`). `partners` goes by those too. Word of refusals also goes to the committed holders.

**Cost.** More calls, only while the first ones fail.

**Test.** The three tests in `internal/store/retired_test.go`.
