# D12: a damaged replica tries its own files again

**Showed.** One bit in a file that three replicas shared marked all three. With the good file put back, the shard stayed down.

**Cause.** One mark stood for both damage and an abandoned history, and only a peer's snapshot cleared it.

**Fix.** Damage has its own mark. While no peer in reach is sound, the replica keeps its log, and every 5 s verifies its checkpoint, or the one that was set aside at its start. If that passes, it loads it and replays.
No checkpoint is written after damage has been met. A fork turns the mark into the other kind, since nothing then says whose history the files have.

**Test.** `TestReplicasThatAreAllDamagedGoOnOnceTheirFilesAreSound`, `TestAMachineOfAnotherHistoryIsNotReloaded`, `TestFilesThatWereSetAsideAreCountedAndTakenBackOnceSound`, `TestAReloadThatFailsDeletesNothing`.

**Cost.** The log has a new version. While a shard has no sound replica, the log that it shares with its stores' other shards is not cut.
