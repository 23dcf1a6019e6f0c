# Carry a backfill's floats as chunks

## Problem, and how we knew

A model that reviewed Fanout as a user worked out that importing 13 months would take all of a full cluster's stores for 20 days. The aim was ten times that rate.
Half of the stores' time went to applying samples one by one into the head's spill. A quarter went to flushes, merges and cells, since a head was cut every few hundred thousand samples.

## Options

These are ns of CPU for a sample, with three copies. The first three rows are single runs of 35 million samples of one day. The machine was busy.

| Option | Importer | Query node | Stores |
| --- | --- | --- | --- |
| Nothing | 175 | 281 | 1,489 |
| Keep the log's format, and apply a series' consecutive records together | 149 | 253 | 722 |
| One chunk for them in the batch and the log; plain samples in the head | 147 | 146 | 357 |
| **The chunk in the head too (`1acc5eeb`);** 64 million samples of four days | 174 | 148 | 243 |
| Send Prometheus's chunks to the query node | Not built: it moves their decoding, and the importer compares samples with the cluster's | | |
| Write blocks outside the log | Not built: it needs its own replication, pins and fences | | |

The second and third were replaced before they were committed by themselves.

Then 0.3.0 and this build ran side by side on the same three cores, three times, with the four days. CPU was counted until 18 s after each import, so it has the merges and cells, and some idle time. Both gave the same sums.

| | Importer | Query node | Stores | All |
| --- | --- | --- | --- | --- |
| 0.3.0 | 219, 221, 232 | 224, 231, 253 | 1,275, 1,321, 1,437 | 1,718 to 1,922 |
| Now | 134, 141, 143 | 112, 118, 124 | 218, 220, 241 | 464 to 508 |

**Stores take a sixth of the CPU, and the whole a little over a quarter. Ten times was not reached.** Alone on those cores, one run imported 5.8 million samples a second.

## Choice

From cluster version 4, a query node writes a series' floats after the first as a *sequence*. It stands for its records, so receipts count and refuse samples as before.
A replica stores it whole only where that changes no outcome: it is old history, and the series has nothing in its span. `TestSequencesAreAppliedAsTheirRecordsWouldBe` holds it to a twin.

- Package `chunk` trusts its input, so a sequence has a checksum, and the leader decodes it before it proposes.
- A merge copies a chunk that is all of a series in its inputs. The flushes of an import count as a burst, so merges and cells wait for up to 15 s.
- The importer's requests are 1 MiB, not 2, since a query node decoded those twice. It compresses beside its reading.

It costs a tie between the log and chunk version 3. Histograms are no faster. A backfill of recent samples, or over stored ones, goes sample by sample.
What is left on stores is mostly Raft's rounds and waking. A flush still encodes each chunk again, to join it with the series' first sample.

## What failed

With chunks in the head, stores first took 487 ns. The head counted their samples as full slots, and was cut after almost every entry.

The first twin test passed without running any of the new code. Its shard was at version 3, where a leader unpacks sequences. A report of coverage showed that.

## Wrong guesses

We expected the old format to do. But to read two varints took 15 ns on each replica, which alone was a quarter of the aim.
