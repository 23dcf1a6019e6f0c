# I14: an elected sender that lagged and died lost samples

**Showed.** Journal 081 admitted it. It no longer showed.

**Cause.** Tenures were then by group, and by arrival.

**Fix.** [095](095-elect-a-sender-for-each-series.md) had already mended it.

**Test.** The stories "lags and dies" of `shard.TestAGroupReadsAsItsBestSender`.
