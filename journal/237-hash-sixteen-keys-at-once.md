# Keep SHA-256, and hash sixteen keys at once

## Problem

A query node took 1.7 µs a sample. Of its profile, 36% was parsing and 19% SHA-256. A digest must stand up to a sender that tries to make two series
collide, and every stored segment has the digests of its series.

## Options

| Option | A key of 200 bytes | Verdict |
| --- | --- | --- |
| `crypto/sha256`, with the processor's SHA instructions | 240 ns | Each round waits for the one before |
| Two keys interleaved on those instructions | about 100 ns (est.) | Not built. It is the next step for processors without AVX-512 |
| **Sixteen keys in the lanes of AVX-512** | **72 ns** (`BenchmarkDigest`) | Digests and placement stay the same |
| Remember each series by a keyed 128-bit hash of its raw label bytes | about 100 ns (est.), and no parsing | Not built: see below |
| A keyed hash in place of the digest | about 15 ns (est.) | Not built. Every segment would be rewritten, and a leaked key would let a sender confuse series |

The table of known series would win a benchmark of a million series. But behind a load balancer every query node sees every series. At 40 bytes each,
150 million take 6 GB on each node, and a smaller table never hits, since series come round in a cycle.

## Parsing

A label's name is now checked and hashed only when it changes, and a sample in its usual form is read in one step. `BenchmarkDecode` has a fleet's scrapes
through snappy, parsing, digests and splitting. In three alternate runs, with the new digests on both sides, in ns a sample:

| | Before | After |
| --- | --- | --- |
| Remote write 1.0 | 580, 390, 408 | 375, 368, 430 |
| Remote write 2.0 | 514, 652, 586 | 380, 496, 426 |

So 2.0 gains about a quarter, and the gain of 1.0 is within the noise. The profile is now flat: no function has over 11%.

## What failed

Those runs also remembered the bytes of the last timestamp, to skip its varint. OTLP reuses one buffer for every sample, so the remembered bytes would have
changed with it, and samples would have had the wrong time. That was seen in the code before it was committed, and was dropped.
