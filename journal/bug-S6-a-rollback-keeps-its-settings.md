# S6: a rollback keeps its settings

**Showed.** After the manual's rollback, the query nodes put back the retention that it was to undo: 264 of 12,000 samples showed.

**Cause.** Their version was higher, and stores believed it.

**Fix.** As [H1](bug-H1-settings-come-from-the-deciding-shard.md): the settings in a poll are only a hint, and a query node drops them with shard 0's history. A change begins from what shard 0 answers, and not from what the node has heard.

**Test.** `store.TestSettingsOfAnAbandonedHistoryNeverReturn`.
