# H22: a restart within 25 s of a peer's silence stops the shard

**Showed.** No writes until the silent store is back.

**Cause.** A restarted replica waits to hear every other voter.

**Open.** No fix is possible. In one story A commits a write with B alone and dies, and B comes back with a disk from just before it. In another there was no such write. B and C see the same in both, and going on would lose the write in the first. A clean stop is mended (A4).

**Test.** `replica.TestKnownTwoFaultsCloseTogetherStopWrites`, which is expected to fail.
