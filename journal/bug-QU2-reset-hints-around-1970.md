# QU2: counter reset hints around 1970

**Showed.** The fuzzer's seed 2000189: `histogram_count(sum(native))` lacked the warning `conflicting counter resets` at a series' first sample after time 0.
**Cause.** A histogram had no mark at the start of any block of two hours. Prometheus finds a chunk's end by a division that rounds towards 0, so one that begins before 1970 may go on for a block more.
**Fix.** `native.HintsFrom` gives the earliest time that can share a chunk with a sample. Where Prometheus's cut depends on when the chunk began, which follows from its bytes, the sample is marked, as elsewhere (P7).
**Test.** `root.TestResetHintsAroundTheEpoch`.
**Cost.** The evaluator's version rose.
