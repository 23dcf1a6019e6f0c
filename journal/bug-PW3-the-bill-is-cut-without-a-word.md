# PW3: the bill is cut without a word (open)

**Found by** a model that tried the web page in Chromium.

**How it shows.** With 2,018 metrics the bill says that 66,672 series are unread. The truth is 70,526.

**Cause.** `Bill.settle` counts only the listed metrics, which are the largest 1,000, and neither the reply nor the page says so.

**Proposed fix, not tried for lack of time.** Count the unread series of all metrics before the list is cut.

**Test, expected to fail.** `e2e.TestKnownCountsOfManySeries`.
