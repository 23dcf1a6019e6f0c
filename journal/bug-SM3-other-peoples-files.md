# SM3: a query node deleted files that it did not write

**Showed.** A model that reviewed where features meet started a node on a folder with `alerts/team.yml` and `cache/notes.txt`. Both were deleted.

**Cause.** Whatever could not be parsed in those two folders was taken for the node's own damaged file.

**Fix.** Only plain files whose names have the node's own form are deleted. `fanout up` now removes only its request from the folder `resize`.

**Test.** `TestFilesThatTheCacheDidNotWriteStay`.
