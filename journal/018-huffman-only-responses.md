# Write JSON from dense rows, and compress it with Huffman codes alone

[208](208-compress-points-by-packing-nibbles.md) replaces this compressor.

## Problem, and how we knew

Once a dashboard's data is cached, a query is little but its response. A 7-day panel of 15 series is 15,120 points and
511 KB of JSON, 600 times a second. By the figures below, Prometheus's codec and default gzip would take
about 5 of a machine's 32 cores.

## Options

`go test ./internal/api -run xx -bench Panel`, three runs. The machine was shared and busy: other runs were up
to twice as slow, in the same order.

| Way out | ms a response | KB sent | Cores at 600 a second |
| --- | --- | --- | --- |
| Our encoder, not compressed | 1.0 to 1.2 | 511 | 0.7 |
| **With Huffman codes only** | 1.6 to 1.8 | 242 | 1.0 |
| With gzip level 1 | 3.7 to 4.2 | 190 | 2.3 |
| With gzip's default level, as Prometheus | 6.0 to 6.9 | 193 | 3.8 |
| Prometheus's codec, not compressed (in an earlier run, where ours took 1.4 to 2.0) | 2.8 | 511 | 1.7 |
| A cache of compressed responses | not built | | saves at most 1.0 |

## Choice

The encoder reads the cache's dense rows, formats each step's time once for all rows, and hands 128 KiB at a time to a
Huffman-only compressor. Most bytes are the digits of full-precision rates, which never repeat, so searching for repeats
buys a fifth of the size for five times the compressor's work. What is left is mostly `strconv`.

Under `fanout-lab load` on `small` (583 dashboard queries and 415 rules a second, mean reply 47 KiB), both query nodes
together used 1.0 core for everything. So there is no cache of responses: it would take memory from the cache of
steps, and be a second thing to invalidate.

It costs bytes where a response does repeat itself, as label sets and constant series do. A slow link to Grafana, or a
profile with the encoder on top, would reopen it.

## What failed

The test first compared against Prometheus's own `JSONCodec`, and matched it byte for byte. Importing that package added 54
modules to `go.mod`, so the test now uses the small package that the codec is built from.

## Wrong guesses

A higher level is not smaller here: the default's output is larger than level 1's.
