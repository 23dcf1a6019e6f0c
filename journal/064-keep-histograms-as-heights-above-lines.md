# 064. Keep native histograms in runs without resets, as heights above short lines

## Problem, and how we knew

A block kept each native histogram whole, and compressed 120 of them together with S2. That took 1.4 times the disk of Prometheus's chunks.
To read one histogram, a query unpacked all 120; to find a counter's resets, it decoded every histogram in the window, twice.

## Options

Bytes a sample, of `rpc_duration_seconds` in the fleet `kinds`: about 40 buckets, every 15 s. The *sweep* encodes one day of every tenth series,
with 16 bytes for a block's entry. *Weighed* is the figure of `fanout-lab cost --peers`: a week of one shard's series, with the index.

| Encoding | Sweep | Weighed | |
| --- | --- | --- | --- |
| Prometheus's chunks, without their index | | 35.0 | |
| Heights above one line for each bucket, in runs of 128 (`cbf000f`) | 37.7 | 36.9 | removed in `2eb2f56` |
| the same in runs of 64, 32 and 16 | 36.1, 36.5, 41.4 | | the headers take what the heights save |
| A key row every 16 rows, and heights above the line between two keys | 33.6 | | |
| every 8 rows (`2eb2f56`) | 31.6 | | |
| every 4 rows | 30.7 | | a reader would have had to join new keys twice as often |
| **every 8 rows, and the buckets' headers in lists of fixed width** (`78784ea`) | 31.8 | **31.2** | |
| Differences in bit planes, as floats have | | | not built: an estimated 28 bytes, but 100 to 200 population counts for a row |

## Choice

A run is a table of up to 129 histograms of one schema, with a column for each bucket that any of them has. It ends at a reset, so a rate reads
two rows. It does not end where a bucket appears, which clients do dozens of times after each restart; a short list gives each row its own spans back.
[formats.md](../docs/internals/formats.md) draws it.

Any row is read from itself and two key rows, with no state, and its bits lie together. So AVX-512 reads eight buckets at once, with one byte
permutation for each of the three rows. Other processors take a plain loop; there is no AVX2 version.

A head keeps each histogram as a run of one row, so there is one reader. Each run notes the time of the histogram that it is known to continue.
A sample never changes once it is stored, so that note stays true whatever is written later; a reader trusts it if that histogram is
still the one before, and otherwise compares the two.

It costs these things:

- Counts that are not whole are kept as their bits, and a column that mixes them with zeros takes 64 bits a row. Histograms that rules record
  may therefore be larger than in Prometheus. That was not measured.
- A write compares its histogram with the one before.
- Heads still keep histograms on the heap, behind a lock that a reader holds while it copies a series' list of runs. The lab's figures are of blocks.

## What failed

Headers of varints. At a step of 10 minutes a run serves three steps, and parsing its 43 columns, once for each edge of the window, was 34% of a
store's profile. With lists of fixed width, one opened run for both edges and the vector code, `BenchmarkHistogramRate/600s/padded` went from
1,204 to 596 ns a step.

## Wrong guesses

We expected a counter to stray from one straight line about as far as its differences stray from their mean. That holds for steady arrivals, but
traffic comes in bursts: a bucket that gains 80 a scrape needed 9 to 11 bits over 128 rows.
