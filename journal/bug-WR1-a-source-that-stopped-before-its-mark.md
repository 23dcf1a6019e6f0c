# WR1: an alert was still resolved if its source had stopped before its mark

**Found by** a model that tested the fix of [RS4](bug-RS4-readers-of-a-bad-file-go-on.md).

**Showed.** The query nodes were stopped while a slow group was being evaluated, and started beside its bad file. An alert on its first rule was resolved once the lookback had passed.

**Cause.** Recording rules store their marks at the end of an evaluation. The fix took a result after the last mark for a successor's.

**Fix.** The results of evaluations that were stored only in part count as the rule's own, as they do in a takeover.

**Test.** `rules.TestAnAlertOutlastsASourceThatStoppedBeforeItsMark`.
