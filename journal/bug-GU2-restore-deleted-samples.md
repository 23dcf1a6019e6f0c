# GU2: `fanout restore` deleted the samples that it found in its folder

**Showed.** By reading, and in a test. A folder had lost its `identity.json` and its log. A restore into it deleted each `shard-N`, even if it then failed.

**Cause.** Such samples were taken for those of a restore that had been killed.

**Fix.** A restore marks its folder with `restore.unfinished` while it runs. It refuses a folder that has samples and no such mark.

**Test.** `store.TestRestoreReplacesOnlyWhatARestoreHasLeft`.
