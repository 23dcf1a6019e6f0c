# RE22: Alerts resolve when their group moves to a bad file (fixed)

- **Found by** a model that read the changes of tests. Five cases had been changed to delete the old file, where they used to empty it.
- **Showed.** In one restart, a group leaves a file that stays, and goes to a new file with a typo. Its firing alert resolves. Release 0.3.0 kept it firing.
- **Cause.** A good text was believed, and a bad one proposed nothing. The record held back only a path that had gone. 0.3.0 searched the bad file's bytes for the alert's name.
- **Fix.** A text waits if it loses a rule whose name is among the words of one of the node's bad files. [Entry 806](806-the-words-of-a-bad-file.md) has the options.
- **What remained,** until [entry 807](807-texts-that-exchange-rules-change-together.md). A file that cannot be read or lacks room holds nothing back. `TestARuleGoesOnAfterItMovesToAFileThatLacksRoom` shows it.
- **Tests.** `TestAnAlertOutlastsARestartInWhichItsGroupMovesToABadFile` and `TestARuleRunsOnceAfterItMovesToOrFromABadFile`.
