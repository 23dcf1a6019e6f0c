# WR2: an alert never ended beside an unrelated bad file

**Found by** a model that tested the fix of [RS4](bug-RS4-readers-of-a-bad-file-go-on.md), which caused it.

**Showed.** A restart removed or renamed the file of a group named `api rules`, beside another file that had long been bad. An alert on its series still fired 390 s after its target came up.

**Cause.** The fix took a group for that of a bad file if the file had the longest word of its name. Every file has the word `rules`.

**Fix.** Only a bad file at the group's own path counts. And no alert is kept for a series that had stopped 5 minutes before it began.

**Cost.** If a file is renamed and spoilt at once, alerts on its series end after a restart, as before RS4's fix.

**Tests.** `rules.TestAnAlertEndsBesideAnUnrelatedBadFile` and `TestAnAlertThatBeganWithoutABadFilesResultsEnds`.
