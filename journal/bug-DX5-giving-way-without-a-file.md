# DX5: a replica that has lost a file can give way

**Showed.** In a test: an old disk came back after a rollback, and lost a file. It tried for ever to set its data aside, and never served.

**Cause.** The copy is a snapshot, which failed at the first missing file.

**Fix.** A snapshot links the files that are left, and then reports the damage. That is enough for a copy that is set aside.

**Test.** `TestAReplicaThatHasLostAFileCanGiveWay`.
