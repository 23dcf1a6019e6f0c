# Decode each distinct label once, and keep SHA-256

## Problem, and how we knew

A model that reviewed writes put a sample's way from the HTTP body to the leader's log entry at 1,030 ns of 3,000. The aim was 450.
The decoder compared each label with the one in its place in the series before. That suits whole scrapes, but a Prometheus spreads a scrape over its queues, and a sender may leave labels unsorted.
In a profile of a query node with 16 queues, labels took about 40%, encoding 10%, digests 9% and snappy 8%.

## Method

`BenchmarkSenders` and `BenchmarkRounds` in `internal/ingest` go from the body to the batches. The old build is `dd53dbf6`, whose decoder is still 0.3.0's in design.
The machine, an AMD Zen 4, was so busy that one build's time varied twofold. So both builds ran at once on one core, three times, and only ratios count.
The recorded bodies are of Prometheus 2.42 with 8 queues and of Debian's vmagent, which scraped their own metrics as 60 targets with Kubernetes' labels.

| Requests | New, as a share of old |
| --- | --- |
| Whole scrapes | 0.72, 0.71, 0.71 |
| The same, held for a round, for 402 shards | 0.70, 0.70, 0.68 |
| One of 16 queues | 0.66, 0.64, 0.66 |
| The same, of a tenant | 0.65, 0.57, 0.60 |
| The same, of an HA sender | 0.57, 0.52, 0.52 |
| The same, by remote write 2.0, with no table of metadata | 0.72, 0.89, 0.75 |
| Whole scrapes with the target's labels last, unsorted | 0.33, 0.32, 0.30 |
| Recorded from Prometheus | 0.63, 0.58, 0.58 |
| Recorded from vmagent | 0.76, 0.75, 0.63 |

**The aim of 0.44 was missed.** [863](863-what-each-way-in-costs.md) has whole nodes.

## Options

Each step is beside the one before, on one of 16 queues, unless it says otherwise. The first two rows are single runs in turn, and so are rough.

| Option | Result |
| --- | --- |
| A cache of the request's labels, with loops in Go | 0.78 of old; unsorted 0.40. Kept, as the twin for other processors |
| Its two loops in AVX-512, one call for a usual sample, and fewer checks for each series (`5a167ef2`) | 0.87 of that |
| Encode a part at once, swap digests for ids in place, and hash keys where they lie (`3d0c34f5`) | No gain that the noise let us see with 30 shards. It replaces the prefetching of parts |
| Digest every 32 series while decoding (`e45e2a8c`) | From 0.69 of old to 0.66, and with 402 shards from 0.75 to 0.71 |
| Our own loop for snappy (`092e9e27`) | 0.36 and 0.41 of the library's time on the recorded bodies. Its share of the profile fell from 16% to 8% |
| A template of the series before | Not built. It fails whenever the names change, which in a queue is most series |
| A keyed sum of the labels' hashes in place of SHA-256 | Not built. It would save a quarter of what is left (est.), but needs a secret in every index, backup and restore. Without one, a tenant can make sums collide |
| Keep the body, and no keys until a shard asks | Not built. It would save 7% (est.), but placement, exemplars and every error message read keys |

## Choice

A series is a list of numbers in a cache of the request's labels. The cache finds a label by a weak hash and then compares all of it, so a collision only costs time.
Nothing is kept from one request to the next. The digest is unchanged, so this needs no cluster version.
`TestEachSeriesIsDecodedAsIfItWereAlone` and `FuzzVersion1` hold both sets of loops to a model that knows no other series.

A request of up to 4 MiB now also holds its records encoded, which is up to 39 bytes a sample more. It reserves them, and goes without if memory is short.

What is left, on Prometheus's recorded bodies: SHA-256 21%, finding labels 14%, snappy 8%, writing keys and copying them 10%, and new labels 7%.
A request over 4 MiB, such as 10,000 series with long labels, is still decoded nearly twice: once to count it.

## What failed

- Hashing keys in place first made SHA-256 slower, from 10% of the profile to 15%. By then a large request's keys had left the cache, and the copy had been hiding that.
- Copying a digest through a variable stalled on its overlapping stores, and was two thirds of the time of adding a record.

## Wrong guesses

- We expected 0.35 from counting instructions. Finding a label takes 35 of them, but 7 ns: its length, slot, entry and bytes are four loads in a row.
- We expected vmagent to gain as the unsorted case does. Its recorded bodies gained no more than whole scrapes.
