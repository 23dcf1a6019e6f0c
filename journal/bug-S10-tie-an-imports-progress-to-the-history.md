# S10: an import after a rollback sent nothing

**Showed.** It said that all was imported, with 0 of 100 series stored.

**Cause.** Progress was kept under the cluster's name, which a rollback keeps.

**Fix.** It is kept under the shards' histories too, and the command fails if those change while it runs.

**Test.** `importer.TestAnotherHistoryIsAnotherTarget`.

**Cost.** An import does not begin while a shard has no replica. Progress from before this change is not used.
