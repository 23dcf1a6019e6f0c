# IV1: `--skip-refused` did not skip what another HA sender had

**Showed.** An import with a replica label overlapped samples of the pair's other sender. It stopped there, and advised `--skip-refused`. With that flag it stopped there too, so the rest could never be imported.

**Cause.** [S9](bug-S9-skip-only-what-can-never-be-stored.md) listed the refusals that may be skipped, and left this one out.

**Fix.** It is skipped and counted, as a conflict is.

**Test.** `importer.TestWhatAnotherHASenderHasIsSkipped`.
