# DX4: a reload that is cut short loses no file

**Showed.** In a test: a store stopped while it took back the files of `shard-N.damaged` ([D12](bug-D12-a-damaged-replica-tries-its-own-files-again.md)). Its next start deleted that folder, which is taken back only when no peer has a sound copy. A full disk and a restart would do the same.

**Cause.** The shard's own folder had some links and no manifest yet, which counts as damage, and each damaged folder replaced the one before.

**Fix.** A folder that has no manifest does not replace one that was set aside.

**Test.** `TestAReloadThatIsCutShortLosesNoFileThatWasSetAside`.
