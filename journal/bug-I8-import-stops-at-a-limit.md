# I8: `import` marked series over a limit as done

**Showed.** With the limit raised it exited with 0, and 1,500 of 3,000 series were stored.

**Cause.** The same bug as [S9](bug-S9-skip-only-what-can-never-be-stored.md).

**Fix.** As there.

**Test.** `importer.TestWhatWasRefusedIsNoProgress`.
