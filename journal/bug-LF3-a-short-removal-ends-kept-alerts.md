# LF3: A group that is gone for seconds loses alerts that it would have kept (open)

**Found by:** a model that tested the fixes of rules that move and return.

**How it showed:** A group was removed and put back 3 s later. An alert that `keep_firing_for` held was resolved, and paged again. One whose rule then failed served its `for` again.

**Cause, by reading:** Since the fixes of RQ3 and RQ8, a rule that returns keeps only the alerts that its next result has.

**Why it is open:** No fix has been tried. Those fixes stay, since they end false pages that had no end.

**Test:** `TestKnownKeepFiringForOutlastsAShortRemoval` in `internal/rules`.
