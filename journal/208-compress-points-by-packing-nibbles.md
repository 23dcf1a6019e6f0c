# Spell floats by one exact multiplication, and compress points by packing nibbles

This replaces the compressor of [018](018-huffman-only-responses.md).

## Problem, and how we knew

A cached flagship of 12,000 points cost the query node 3.3 ms: by a profile, 1.8 for JSON and 1.3 for gzip. That is 255 ns a point.

A point is 34 bytes of text, which gzip's checksum must see, and 14 on the wire. At about 25 GB/s, to write, sum and send those takes 3 ns, and its arithmetic in vectors about 2. So we estimate the roofline at 5 ns.

## Options

`go test ./internal/api -run - -bench Reply`, on a busy machine, one run of each. Times there move by a quarter.

| A week of rates, each row on top of the last | ns a point | Bytes a point |
| --- | --- | --- |
| Our own shortest digits, and Huffman codes by a general compressor | 84 | 16.1 |
| (the same, with gzip's level 1) | 219 | 12.7 |
| One fixed Huffman code, with four bits a digit. This is the path without AVX-512 | 39 | 13.5 |
| Eight floats at a time, and a point's nibbles at once, by AVX-512 | 19 to 23 | 13.5 |
| **The floats in three short passes** | **14 to 16** | 13.5 |

A vector of 5,000 series takes the same time as with Huffman codes, and has 22 bytes a series in place of 119.

| Not built | Why |
| --- | --- |
| Keep encoded pieces of settled steps | It could now save 0.17 ms of a flagship, for 14 more bytes beside each cached 8, and helps no new query |
| Several cores for a large reply | Encoding is under half of such a query's time. Each core would need its own bounded buffer |

Through HTTP, in turn with `cc5c3ae`, on the same busy machine. `small` on three stores, with no writes; the query node's whole CPU for a cached flagship at 500 a second was **1.8, 2.3 and 2.1 ms, against 3.0, 3.5 and 3.2.**
At 2,500 a second it was 0.7 ms, in one run. The aim was 0.5. By profiles, the reply is now a tenth to a fifth of it. The polls by which a quiet node catches up are nearly half, and parsing and planning 0.1 ms.

Uncached queries of thousands of series, by `fanout-lab cost --peers --history 24h --stores 3 --runs 5` with these shapes added, once, on four cores. All ten answers of Fanout's that were checked were right.

| Wall time, ms | Series | Now | `cc5c3ae` | VictoriaMetrics 1.79 |
| --- | --- | --- | --- | --- |
| `15s rate($regular[1m])` | 4,000 | 289 | 615 | 920 |
| `1m rate($jittered[5m])` | 2,000 | 122 | 420 | 1,009 |
| `15s $memory` | 1,000 | 54 | 133 | 352 |
| `1m $regular` | 4,000 | 204 | 492 | 1,063 |
| `now $regular` | 4,000 | 25 | 23 | 44 |

## Choice

Between 1e-6 and 2^53 the power of ten that scales a float is exact in one word, so its shortest digits need one multiplication. All other values go to `strconv`. Tens of millions of floats of every kind had Prometheus's bytes, on both paths.
A point's first bytes are a match with the point before, and its others are nibbles. Labels go through a small hash search. A spooled reply is handed to the kernel as a file; that was not timed by itself.

**It costs** two small packages with assembly. Text without repeats that is neither digits nor lower case grows by up to half.

The queue of replies no longer covers most of a cached panel's cost, so it would no longer keep a flood of them off the cores. Range queries therefore also wait at their start (`Queue.AwaitStart`). That is tested only on a fake clock.

## Wrong guesses

We expected 7 ns for a float in plain Go, and saw 20. The code has hardly a branch, but is one long chain of multiplications. The vector code had the same trouble, until it was cut into passes.
