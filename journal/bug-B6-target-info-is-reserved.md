# B6: the samples of target_info are reserved

**Showed.** 24 OTLP requests of 303 bytes took a node of 1 GiB past 2.

**Cause.** The translator kept a map of every sample of `target_info` since 1970.

**Fix.** It now makes one for each resource, and Fanout repeats that, as charged samples. See I6.

**Test.** `TestABadOTLPPointIsRefusedByItself`.
