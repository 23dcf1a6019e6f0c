# BN1: a query node that was stopping went on with its cache's files

**Showed.** By reading BV8's fix, and then in a test. A node that was stopped soon after its start first read all of its cache's files, and deleted those of which it had not yet heard enough from the stores. Later, it first wrote up to 16 MiB of them, however slow the disk.

**Cause.** Since BV8 the node waits for the cache's writer, whose loops took no context. The feed has stopped by then, so a file that is ahead of it can never be confirmed.

**Fix.** Both loops end at the next file.

**Test.** `cache.TestANodeThatIsStoppingLeavesItsFilesAlone`.
