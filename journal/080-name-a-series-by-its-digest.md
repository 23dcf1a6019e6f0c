# Name a series by its digest, and gather a leader's proposals

## Problem, and how we knew

A sample took 160 bytes from the query node to its leader, against 23 from the sender, because every sample carried its series' labels.
For 10 million samples a second that is 1.6 GB/s, two thirds of it between zones. Half of all that a store allocated was those messages.
A sample also cost about 5.5 µs of CPU on its way to three replicas, which is over 7 cores for `standin`. [013](013-pace-writes-by-batches.md) had named the next step and not taken it.

## Options

**How a batch names a series.** Only the first two were built.

| Option | Bytes a sample | What it needs |
| --- | --- | --- |
| Its labels (b09fb7b) | 160 | nothing |
| **160 bits of SHA-256, and the labels only if the shard lacks that digest** (20a758c) | **25** | 20 bytes a series in the index's files; a second call for a batch with new series |
| The shard's id for it, remembered by the query node | about 8 (estimate) | behind a load balancer every query node sees all 150 million series: an estimated 4 GB on each, empty after a restart, and wrong after `recover` |
| A fast hash with a secret key | about 21 (estimate) | a secret that the whole cluster shares, which its files and backups then depend on |
| A digest that only the leader remembers | 25 (estimate) | every label again after each change of leader, just when the cluster is wounded |
| Compress each batch | not tried | CPU at both ends, and the leader still compares labels |

**The whole path.** `medium` (`seed --history 1h --short-history 10m`), `fanout up` with two query nodes, and `fanout-lab write`: 66,000 samples a second. CPU and memory are from
`/proc`, and include what idle nodes use. Bytes are the query nodes' `wchar`. The 32-core machine had a load average of 86 to 295, which inflates CPU times.
The rows of one pair ran side by side, so compare only within a pair.

On 3 stores a leader gets about 5,400 samples at a time, near the 4,000 that we expect on `standin`. On 15 a store has `standin`'s 200,000 series, but its leader gets 1,100 at a time.

| Stores, seconds | Commit | µs a sample: query nodes | leader | each follower | all | Bytes | A store's anonymous memory, MiB: mean (most) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3, 100 | b09fb7b | 2.02 | 2.68 | 1.38 | 7.47 | 160 | 183 (279) |
| | **f123f30** | 2.12 | 2.00 | 1.13 | **6.37** | 25 | 181 (241) |
| 3, 100 | b09fb7b | 2.11 | 3.43 | 1.98 | 9.50 | 160 | 180 (257) |
| | **f123f30** | 2.19 | 2.39 | 1.73 | **8.05** | 25 | 178 (189) |
| 15, 100 | b09fb7b | 2.89 | 6.47 | 3.92 | 17.2 | 160 | 46 (53) |
| | **f123f30** | 3.07 | 5.43 | 3.40 | **15.3** | 25 | 46 (61) |
| 15, 100 | b09fb7b | 3.26 | 7.37 | 4.47 | 19.6 | 162 | 46 (54) |
| | **f123f30** | 3.36 | 5.50 | 3.57 | **16.0** | 25 | 46 (51) |

The next rows also show other work between their commits, on the head's memory and on the transport.

| Stores, seconds | Commit | query nodes | leader | each follower | all | Bytes | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3, 180 | da280d1 | 1.71 | 2.98 | 1.46 | 7.61 | 160 | 317 (603) |
| | **1cf5d61** | 2.02 | 1.74 | 1.30 | **6.37** | 25 | 177 (246) |
| 15, 180 | da280d1 | 2.97 | 6.28 | 3.85 | 17.0 | 160 | 73 (85) |
| | **1cf5d61** | 2.92 | 4.42 | 2.96 | **13.3** | 25 | 46 (51) |

Two smaller steps are inside those figures:

- **Gathering proposals.** A leader's three batches arrive a moment apart, and each started its own sync and its own messages. With a plain pause of 2 ms after a proposal,
  15 stores made 1,135 `write` calls a second in place of 1,620, and a sample cost 14.3 µs in place of 16.7 (one pair of runs). The version that we kept stops waiting as soon as every group has its proposal.
- **Not parsing a label that has the same bytes as its neighbour's.** `go test ./internal/ingest -run - -bench 'Decode/1.0$' -benchtime 2000x`, digests included, four pairs of runs on one core:
  2.36 to 2.75 s of CPU before, and 2.04 to 2.45 s after.

## Choice

The digest is part of the index, so it is on every replica and in every snapshot, and neither end of a write keeps any state about the other. It is the only way to find a series
by its labels, so there is still one look-up. A leader that lacks a digest commits nothing, which keeps the order of a batch's samples. It computes the digest of any labels itself.

128 bits would let a sender find two colliding series of its own with 2^64 hashes. The four bytes more raise that to 2^80.

It costs the query node 0.26 µs a sample for SHA-256, on a processor with instructions for it; one without was not measured. A new series costs its batch one more round trip, with no sync.

**We cut the bytes to a sixth, and the CPU by only a sixth.** In a profile of 15 stores over 330 s, all the work that grows with samples took 2.1 µs for the three replicas together: 1.1 to apply,
0.8 to flush and compact, and 0.24 to look up. The other three quarters were system calls, waking threads and Raft's messages, which go by the batch and by the clock. Fewer batches would
cut that, but a request already waits up to 0.6 s on 300 shards.

A store's memory did not change: of 46 MiB, the head's slots take 25 and an idle process 9. Slots of half the size would double the flushes, and were not tried.

## What failed

Nothing was built and thrown away, but for the plain pause, which made every lone write wait.

## Wrong guesses

- 013 estimated that a digest would save 1 to 1.5 µs. In the leaders' profiles it saved 0.35 µs, and the query node pays part of that back.
- We expected labels to be the cost. The first profile had look-ups at 5.5% of the stores' time, and `fsync` at 10%.
