# XS3: wide histograms pass the memory limit (open)

**Found by** a model that tested writes.

**How it shows.** 768 native histograms of 250,000 buckets, each within the limit of 256 KiB, took stores of 128 MiB with 12 shards to 172, 209 and 213. The same bytes as histograms of 2,500 buckets took 110. Release 0.3.0 has it too.

**Cause.** Only the encoded run is charged, and a decoded histogram takes 2 MB. `Machine.prepare` and `entryWriter.append` each make two copies, and flushes and merges keep more. All shards do so at once.

**Proposed fix, not tried for lack of time.** Limit a histogram to about 16,000 buckets. Or reserve by its width, and let one shard at a time decode a wide one.

**Test, expected to fail.** `shard.TestKnownAVeryWideHistogramIsReservedOrRefused`.
