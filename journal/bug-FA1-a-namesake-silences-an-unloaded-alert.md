# FA1: a namesake silenced the alert of a group that could not load

**Found by** a model that tested the fix of K63.

**How it showed.** All query nodes restarted beside a bad rule file. Its firing alert was not sent in the next 40 s if a good file had an alert with the same name and fixed labels, or if the bad file was also renamed.

**Cause.** `cannotLoad` took any namesake for the moved rule, and knew bad files only by their paths.

**Fix.** The files as they are now cannot tell a move from a namesake, or an old bad file from a new one. So each copy of the alerts says how its rule stood among the files:
its definition, its name, how many namesakes other files had, and which files were bad. A good file takes over only if there are more namesakes than before, or one has that definition.
A bad file at another path counts if it has changed since, and has the alert's name or shows no rule at all. On real nodes the alert was sent 5 s after the restart, in both cases.

**A bug of that fix.** Any new file without the word `expr`, such as a note that the pattern matches, kept the alerts of a removed group firing. A model that read the fix suspected it, and a simulation showed it.
Such a file now counts only if it cannot be read, has the word `groups`, or the rule's own file is gone. In those cases it may be that file, renamed and spoilt. `TestAFileOfAnotherKindKeepsNoRemovedAlertFiring` shows both sides.

**Cost.** Four more fields in a copy, under cluster version 3. A rule that is removed just as such a bad file appears keeps its alerts firing until that file is mended. So does a Prometheus that refuses a reload.

**What cannot be told.** A file that is renamed and also cut short between two rules looks like a removal beside another bad file, and counts as one.

**Tests.** `rules.TestAlertsOutlastARestartBesideARenamedBadFile` and `TestAnAlertOutlastsARestartOnlyIfABadFileMayHaveItsRule`.
