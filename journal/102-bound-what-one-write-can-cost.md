# Keep out-of-order samples in a B-tree, and count a large write before keeping it

## Problem, and how we knew

A review sent 600,000 samples of one series, newest first. Each was inserted at the front of a sorted slice, on all three replicas, and other clients' writes failed for 20 s.
A body of 786 KB, which stands for 8 million empty series, took a query node past its memory limit. Of four such requests at once, three got 503, which asks for a resend.

## Options

`go test ./internal/storage/samples -run xxx -bench DenseSeries -benchtime 1x` writes 600,000 samples of one series, with a checkpoint half way. These are ns a sample, from one run each on a busy machine:

| | Ascending | Descending | From both ends | Random |
| --- | --- | --- | --- | --- |
| floats, B-tree in the head | 227 | 293 | 696 | 2,401 |
| histograms that each reset the last, B-tree only | 3,415 | 3,332 | 341,481 | 355,214 |
| **the same, and a search of the block's entries** | 3,667 | 3,111 | 4,263 | 7,172 |

Sorting each request was not tried, since it does nothing for a series that descends across requests.

For the 786 KB body, on a query node with 768 MiB and an empty cache, one run each:

| | One request | 4 at once | 32 at once |
| --- | --- | --- | --- |
| growing slices, at 4b2dc28 | 413, with a peak of 568 MiB | four 503s | one 413 and 31 503s; 730 MiB |
| **counting first** | 413; 43 MiB | four 413s | 32 413s; 676 MiB |

## Choice

A series' spill is a B-tree of two levels, with leaves of 512 samples. A block is searched once a series has over 256 entries in it. The change log finds an entry's cells by a map.

A request is decoded as before until it holds 4 MiB or finds the pool full. From there it is only counted. Its size is then compared with the node's limit before the pool's state, reserved in one piece,
and decoded again into lists of their final length. An ordinary request is still decoded once. A node that is full of waiting samples now reads a body before it answers 503.

Two cases of 503 for an oversized request remain. Counting needs the decompressed message, so a node that has no room for that within 2 s cannot tell. And the names of HA senders are charged only when they are kept. [115](115-end-hints-at-blocks-and-refuse-what-never-fits.md) takes these up.

## What failed

Charging each change of HA sender while counting. It overestimates, so a request that fits could have had 413 only because the node was busy, and its sender would have dropped it.

## Wrong guesses

We took the head for the only quadratic part. Every sample that falls into a gap is also looked for in the blocks, and histograms that reset make one entry each.
