# DY1: an old `shard-N.damaged` displaces no newer file

**Showed.** In a test: a store was killed after it had replaced a damaged checkpoint, and before it had deleted `shard-N.damaged`. That folder then stayed for ever.
When the newer folder later lost its manifest, all its files were erased, and the old checkpoint was taken back in their place.

**Cause.** A folder without a manifest, beside a damaged one, was taken for a reload that was cut short ([DX4](bug-DX4-a-reload-that-is-cut-short.md)). Otherwise the damaged one was erased.

**Fix.** A start erases neither. A damaged folder beside one that has a manifest goes to `set-aside`, so one that stays is always the latest. The files of a folder without a manifest are added to it.

**Test.** `TestAnOldDamagedFolderDisplacesNoNewerFile`, `TestNoDamagedFolderIsErasedForAnother`.

**Cost.** After such a kill, an operator has a copy to delete.
