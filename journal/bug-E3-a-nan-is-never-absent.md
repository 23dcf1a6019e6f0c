# E3: no operator turns a NaN into "no sample"

**Showed:** One sample with the bits `0xfff0000000000002` made the rule `-scalar(x)` kill every query node, and `abs(x)` dropped the series.

**Cause:** A change of sign, or a histogram's count, gave the bits with which a row marks an absent step.

**Fix:** `steps.Present` turns such a result into a plain NaN: after a sign, a function of one value, and whatever Prometheus's code returns.

**Test:** `query/root`: `TestNoOperatorLosesANaN`, over every function and aggregator.
