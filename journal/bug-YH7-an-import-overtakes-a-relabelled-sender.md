# YH7: an import overtakes a relabelled sender

**Found by** a model that tested the fixes of the import and of retention.

**How it showed.** An import from a running Prometheus stored samples that remote write had yet to deliver, under their old labels. They counted twice for 285 s, and for 885 s with an HA sender that was 15 minutes behind.

**Cause.** Live senders were looked for only under the source's labels.

**Fix.** A changed series is left out after its live form's newest sample, if that is recent. One that has none is left out from a minute before the newest `up` under live labels. See [1211](1211-leave-out-the-time-of-a-relabelled-series.md).

**Cost.** One more read of `up` for the present day. If a sender has stopped, a copy from a server leaves out what followed, and says so, until the late window has passed. A sender that has delivered nothing yet, or has no `up`, is not noticed for its new series. A second run then adds the marker, but removes no sample.

**Test.** `TestAnImportLeavesARelabelledSeriesToItsSender`.
