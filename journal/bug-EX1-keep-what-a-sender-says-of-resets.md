# EX1: what a sender says of a histogram is kept

**Showed:** Where a sender declared a reset although no count fell, or turned from integer counts to floats, Fanout marked the sample as no reset. A sum with a reset then warned of a collision, and `+` dropped the step, where Prometheus does neither.

**Cause:** Prometheus begins a chunk at such a sample, and gives it no hint. Fanout stored neither fact.

**Fix:** Two flags of a run keep them, and a run ends where either applies. Flushes and compactions copy them. A resend that differs only in them is still a duplicate.

**Test:** `query/root`: `TestResetHintsFollowWhatTheSenderSays`, against Prometheus's database.

**Cost:** Two more flags in a run. A sender that alternates between the two kinds of counts gets a run for each sample. Remote read and `import` do not carry the flags.
