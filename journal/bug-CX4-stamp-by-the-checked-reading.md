# CX4: a leap could slip between its check and a stamp

**Showed.** The fault `clock-leap` stopped the seal for good in one run of two.

**Cause.** H7's fix read the uptime once to check it, and again to stamp an entry.

**Fix.** The stamp uses the reading that was checked.

**Test.** `replica.TestALeapJustAfterTheLookIsNotStamped`.
