# SH1: a range function took its parameter stale, and its samples fresh

**Showed.** A model that tested caches got 48,994 for 524,194 from `predict_linear(x[1h], scalar(h))` on a busy node.

**Cause.** `Plan.RoleOf` looked only at sibling inputs, but a scan also reads by itself. So its parameter counted as alone, and could be stale.

**Fix.** Whatever is below a scan is beside it. Such a parameter is now computed again when a write touches it.

**Test.** `TestTheParameterOfARangeFunctionIsBesideItsSamples`.
