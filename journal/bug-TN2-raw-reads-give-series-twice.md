# TN2: after a split, reads of raw samples gave series twice

**Showed.** A model that tested tenants grew a cluster from 3 to 6 stores. `/federate` and `x[5m]` then gave up to 15,970 series for 12,000.

**Cause.** Both halves have every series in their files until a purge. `View.Within` left out the forgotten ones only if at most 1,024 ids were left.

**Fix.** It always does, and the selection's own test for them is gone. That costs one look-up for each series in the window, which was not timed.

**Test.** `TestNoReaderSeesAForgottenSeries`. Without the fix it fails from 1,025 series on.
