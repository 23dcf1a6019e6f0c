# BQ4: each try to open a shard could leave an empty copy set aside

**Showed.** A folder that must be set aside but cannot be renamed, such as a mount point, left a copy with only the store's identity in it. Since [CM2](bug-CM2-open-a-new-shard-again.md) that is tried at each heartbeat, without end.

**Cause.** The copy's folder is made before anything is moved into it.

**Fix.** It is removed if nothing has moved.

**Test.** `store.TestAFolderThatCannotBeMovedLeavesNoEmptyCopy`.
