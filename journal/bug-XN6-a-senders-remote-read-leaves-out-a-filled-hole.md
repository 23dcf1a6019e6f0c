# XN6: a sender's remote read leaves out a filled hole (open)

**Found by** a model that tested clients.

**How it shows.** Half an hour is backfilled between a sender's live samples. The cluster counts 360 samples, and the sender by remote read 240, with no warning. Asked for the hole alone, it reads all 120. Release 0.3.0 is right.

**Cause.** `splicePoints` in ingest/readback.go takes the group's samples only before the sender's first and after its last.

**Proposed fix, not tried for lack of time.** Merge them into the sender's gaps too, by the rule that queries use.

**Test, expected to fail.** `ingest.TestKnownASenderReadsBackAHoleThatWasFilled`.
