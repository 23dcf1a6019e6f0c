# HY2: series that a limit refuses take no room in the book

**Found** by a model that tested HA pairs. It came with [401](401-proof-from-the-series-own-shard.md).

**Showed.** A job had 70,000 series over its limit. The standby got 503 without end, so no job failed over.

**Cause.** A refused series is never stored, so it never has proof. Each was pleaded and got turns, until the book was full.

**Fix.** A shard remembers up to 256 scopes of each population in which it has refused a series, until it may have room again. A probe says which new series are in one. Those are not pleaded: they go to their shard, which refuses them.
A time limit on the 503 was not tried, since it would drop samples without proof or overfill the book.

**Test.** `ingest.TestAStandbysSeriesOverALimitAreRefusedAndNotSetAside`. In one run of the finder's script the standby stayed 5 s behind; it had fallen 216 s behind.

**Cost.** While a shard has a full scope, a standby's new series there take a second probe, with their labels. The refused ones go through that shard's log.

**What stays,** by reading:

- If room is made between the probe and the write, that request's new series are stored out of turn.
- Series are still pleaded until the first refusal after a restart or a new period, and keep their room until the seal.

**A tenant's limit** is known only to query nodes. One that has refused a series of that tenant's HA sender, or put a sample off, asks for a grant of one series before it pleads for new ones. If that is denied, they go to be refused.
`ingest.TestAStandbysSeriesOverItsTenantsLimitAreRefusedAndNotSetAside` tests it. [RE2](bug-RE2-idle-series-over-a-limit-fill-the-book.md) has idle series.
