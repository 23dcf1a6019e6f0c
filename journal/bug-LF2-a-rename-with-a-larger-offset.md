# LF2: A renamed group can still record among its old results (open)

**Found by:** a model that tested the fixes of rules that move and return.

**How it showed:** A rename also gave a rule a label. Its sum was doubled for 24 s if `query_offset` rose from 2 to 30 s, and for 13 to 16 s if the new group was posted 2 s before the old one was deleted.

**Cause, by reading:** `predecessorsEnd` compares the times of evaluations without their offsets, and passes over a group that still has the rule.

**Why it is open:** No fix has been tried. Both cases are older than the fix of RQ7.

**Test:** `TestKnownARenameWithALargerOffsetRecordsNothingAmongOldResults` in `internal/rules`.
