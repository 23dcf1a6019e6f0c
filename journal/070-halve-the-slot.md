# Halve the head's slot

[871](871-pack-64-samples-into-the-head.md) has since replaced this slot.

## Problem, and how we knew

`standin` with every series written has 60 million live series copies on one machine, and ran out of memory. A store of 200,000 series took 75 MB, of which
51 MB were [slots](012-short-raw-head-and-mapped-index.md): 256 bytes a series, for 20 raw samples.

## Options

`medium` on 15 stores, under `fanout-lab write`, without queries. Both clusters ran side by side for 11 minutes; the mean of the stores each minute, and the largest at any.

| Option | Slots, bytes a series | Anonymous memory of a store |
| --- | --- | --- |
| Raw samples (`31fdb5e`) | 256 | 75 to 76 MB (80) |
| **A float32 change and a 16-bit gap, where they are exact** (`7dac354`, measured at `0f56602`) | 135, by `-bench Write` | 48 to 52 MB (55) |
| Raw samples, with each quarter of a slot mapped when it is first needed | not built: an estimated 185, since the series that are scraped fastest touch every page early | |
| Cut twice as often | not built: twice the flushes, and twice the chunks in each newest window | |

The second row also has whatever else had changed in a store between those commits.

## Choice

A slot is two cache lines. It keeps its first sample whole, and 17 more as the time since the one before and the change since the first, if adding that change gives back
every bit. That holds for counters that rise by under 16 million between cuts, for gauges in pages, and for constants. Any other series gets *wide* slots of nine whole samples, and so takes
256 bytes as before, or 384 if its values only sometimes fit. A full slot links to another, up to four, so a series that is scraped every 5 s no longer spills to the heap and takes no lock.
A slot also notes whether any value drops, so [the newest step](067-read-few-steps-across-series.md) reads two of its values and not all.

It costs a second cache miss on each append to a series of real numbers, once its first slot is full.

## Wrong guesses

We took the head for all that a live series costs. Its young blocks are in the page cache, and they grew meanwhile, by the directory and by the fixed header of a run: an hour of `medium` took 712 MB before and
851 MB after. Where the data folder is in memory, and replicas share no files, that takes back about as much as the slots gave. [089](089-merge-short-blocks-sooner.md) accounts for those bytes.
