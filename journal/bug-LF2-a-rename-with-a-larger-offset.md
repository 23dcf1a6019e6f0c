# LF2: A renamed group could still record among its old results

Found by a model that tested the fixes of rules that move and return, on `f8cfa09e`.

- **How it showed:** A rename also gave a rule a label. Its sum was doubled for 24 s if `query_offset` rose from 2 to 30 s, and for 13 to 16 s if the new group was posted 2 s before the old one was deleted.
- **Cause:** A new group compared times of evaluations without their offsets, and passed over a group that still had the rule.
- **Fix:** It pauses for a larger offset, as it would under its old name. Beside a group that still records one of its metrics, it begins at the present and not 15 s back.
- **Not chosen:** To pause for a group that stays. Two groups may record one metric with offsets of 0 and 1 h, and the second must not be silent for an hour. While both are loaded both record, each at its own offset, as in Prometheus.
- **Test:** `TestARenameWithALargerOffsetRecordsNothingAmongOldResults`, `TestAGroupThatIsAddedBesideItsOldSelfDoesNotReachBack`.
- **Partly undone:** The pause silenced unrelated groups ([RS1](bug-RS1-a-new-group-with-an-offset-is-silent.md)). It stays only for a group without alerts that keeps its metrics and expressions. For others the bug is open, and `TestKnownAnEditedGroupWithANewNameAndALargerOffsetRecordsNothingAmongOldResults` is expected to fail.

What is left is **no bug** ([733](733-check-the-verdicts-on-open-bugs.md)), so no test is expected to fail for it any more.
