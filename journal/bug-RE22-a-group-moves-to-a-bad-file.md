# RE22: Alerts resolve when their group moves to a bad file (open)

- **Found by** a model that read the changes of tests. Five cases had been changed to delete the old file, where they used to empty it.
- **Showed.** In one restart, a group leaves a file that stays, and goes to a new file with a typo. Its firing alert resolves. Release 0.3.0 kept it firing.
- **Cause.** A good text is believed, and a bad one proposes nothing. The record holds back only a path that has gone. 0.3.0 searched the bad file's bytes for the alert's name.
- **Remedy.** Check new files first, or add the group before removing it.
- **No fix has been tried.** To hold back every text that loses a group beside a new bad file would contradict the case "emptied beside other bad rules"
  of `TestAnAlertOutlastsARestartOnlyIfABadFileMayHaveItsRule`, which 0.3.0 passed too. A fix must look for the group's name in the bad file.
- **Test.** `TestKnownAnAlertOutlastsARestartInWhichItsGroupMovesToABadFile`. Its story passes on 0.3.0.
