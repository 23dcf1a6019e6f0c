# DX3: late series passed a tenant's limit fivefold

**Found by** a model that tried to break the fix of [TN4](bug-TN4-a-late-sample-refuses-series-under-the-limit.md), which had brought it in.

**Showed.** Five jobs of 100 series began at different times, and all had samples until six minutes ago. Sent youngest first, all were taken under a limit of 100.

**Cause.** A late series needed room only round its first sample, and now.

**Fix.** It needs room from its first sample to its last.

**Test.** `e2e.TestALateSeriesNeedsRoomAtTheTimesOfAllItsSamples`.
