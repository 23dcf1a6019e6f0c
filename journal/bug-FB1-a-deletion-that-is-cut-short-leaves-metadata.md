# FB1: a deletion that is cut short leaves metadata (open)

**Found by** a model that tested the fix of GY4.

**How it showed.** A deletion by `job` lost its client, or its node, after the series had gone. The resend and the purge got 204, and the metric's name and help stayed in the API and on disk.

**Cause.** The names that a deletion has matched are only in memory. A resend matches no series, so it knows none, unless its selector names the metric.

**Why it is open.** No fix was tried yet.

**Test.** None cuts a deletion short. That of [FB3](bug-FB3-a-refused-series-leaves-metadata.md) shows the resend's part.
