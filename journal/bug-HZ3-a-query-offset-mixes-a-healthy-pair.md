# HZ3: A `query_offset` mixed the senders of a healthy pair

- **Found by** a model that tested HA pairs.
- **Showed.** With `query_offset: 1m`, 9 of 12 results that returned after an absence began with the standby's samples, and then changed hands with a gap.
- **Cause.** A standby waits at a new target only until the preferred sender has delivered well past that time. That sender's scrapes are a minute ahead of its rules, so it always had.
- **Fix.** From cluster version 3, for a target without an `up`, the preferred sender must be that far past the standby's own newest timestamp. The offset is then on both sides. The same run mixed 0 of 12.
- **Cost.** Such a result that only the standby has now waits for two evaluations, as one without an offset does. Its samples are set aside, and stored.
- **Test.** `ingest.TestAStandbyWaitsAtARuleWithAQueryOffset`, which mixed the senders at offsets of 1 and 5 minutes without the fix.
