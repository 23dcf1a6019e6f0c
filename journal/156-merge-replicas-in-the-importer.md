# The importer merges HA replicas itself

## Problem, and how we knew

`f3fbc21` ignored the labels in a block's `meta.json`. Two clusters' counters, each rising by 1 a second, became one series with a rate of 66,697, for good.
Applying the labels is not enough. Each replica would stay a series, so sums double and nothing joins the live series.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Objection |
| --- | --- |
| Send the replica label, and let the stores judge | They remember only recent history, and would store both replicas' old samples |
| Import one replica's blocks | Its outages become holes, though the other has that time |
| Thanos's penalty, which stays with a replica until it fails | The choice depends on where reading began, so a resumed import could store both |
| A fixed rank, where a standby's sample is kept if no better one is within its interval | Chosen |

## Choice

The rule looks only five minutes to each side, so days and resumed runs agree. Copies with equal timestamps, as from Thanos's receivers, give their union.
What the cluster already has counts as the best replica. That covers an overlap with live writes, and two replicas that are imported in two runs.
A single missed scrape is usually not filled.

A block's label overrides a series' own, as in Thanos, and the series' own becomes `exported_NAME`. Remote write does the opposite, so such a series does not join its live one.
But following remote write would merge two clusters' series, which cannot be undone.

Checked on a bucket that Thanos 0.42.0 uploaded, compacted and downsampled: two clusters with two replicas, 60 hours, and one block of one replica missing.
Of 155 blocks, 135 were marked for deletion and 4 were downsampled. The rate was 1 at every minute, and the clusters had 14,399 and 14,400 of 14,400 scrapes.
Mimir's and Cortex's layouts were made by the tests, and not by those programs.

A block of 9.6 million samples, into three stores, with all on three cores of a busy machine, alternately:

| Importer | Seconds | Its own CPU seconds |
| --- | --- | --- |
| `f3fbc21` | 6.0, 8.3, 8.3 | 2.1, 2.4, 2.6 |
| This one | 6.3, 7.2, 7.6 | 1.0, 1.1, 1.1 |

## Wrong guesses

- Dropping a label that all series share does not keep them in order: `{a, b, r}` sorts before `{a, r}`, but `{a}` before `{a, b}`. Blocks are merged with one value in every replica label.
- Comparing every import with the cluster looked safest. It would drop a block of out-of-order samples that is imported by itself, so Prometheus's blocks without a replica label are not compared.
- A block whose sources are all in another is not always redundant. Cortex's partitions have equal sources and labels, and different series.
- Prometheus's read-only database hard-links the source's head chunks, so it needs the same file system, and its `FlushWAL` opens them in place. The WAL is replayed from a copy.
