# I6: a stray time costs one point

**Showed.** One OTLP point without a time got its request a 413, and 100 good points were lost.

**Cause.** The translator makes a sample of `target_info` for each 150 s between a resource's first and last points.

**Fix.** A point without a time is refused by itself. Fanout chooses the times of `target_info`: Prometheus's, but none in a gap of over an hour. No clock is asked, so a resend has the same samples.

**Test.** `TestABadOTLPPointIsRefusedByItself`, `TestTargetInfoHasPrometheussSamples`.
