# I3: uneven steps took the memory for HA series

**Showed.** At 256 MiB, 8,000 series with steps of 20 to 40 s had every new HA series refused with 400.

**Cause.** Tenures that a series borrows counted like series, and had a fixed limit.

**Fix.** An entry carries the bytes that its leader has for the shard's elections (`room.go`). Borrowed tenures may take a quarter of what is free, and a shard's own never count against a new series. When they are short, they are merged (I12).

**Test.** `shard.TestUnevenStepsCostNoSeries`.

**Cost.** With the state for I1 and I2, an election reserves 384 bytes, not 288, and a target 320.
