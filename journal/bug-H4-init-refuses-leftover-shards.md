# H4: `init` refuses what a killed `restore` has left

**Showed.** `fanout init` kept the shard folders of a killed `fanout restore`. That replica stored samples under other series' labels.

**Cause.** `init` looked only for a log and `identity.json`.

**Fix.** It refuses a folder with any `shard-*`, and `shard.Found` refuses samples that have a checkpoint. `restore` can still be run again. D4 is the same bug.

**Test.** `store.TestInitRefusesWhatARestoreHasLeft`.
