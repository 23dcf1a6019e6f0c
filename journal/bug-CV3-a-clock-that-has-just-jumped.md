# CV3: a query node whose clock had just jumped gave old samples as the newest

**Showed.** 37 ms after its clock was set back 3 minutes, a query node answered `/federate` with 200 and samples that were minutes old (P9, P11, P54). A query without `time` would have done the same.

**Cause.** The clock was compared with the stores' only at each poll, so a jump went unnoticed until most of them had been polled again.

**Fix.** A comparison counts only while the wall clock has since kept within 3 s of the monotonic one. If none counts, a read waits for the next poll. It is not refused at once, since all clocks may have been set together.

**Test.** `feed.TestNoReadFollowsAJumpOfTheClockUnchecked`.

**Cost.** Reads wait for up to 0.4 s after a jump.
