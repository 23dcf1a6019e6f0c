# The write path

## In force

- [080](../080-name-a-series-by-its-digest.md) Name a series by its digest, and gather a leader's proposals
- [860](../860-decode-each-distinct-label-once.md) Decode each distinct label once, and keep SHA-256
- [1000](../1000-decode-usual-series-many-at-a-time.md) Decode usual series many at a time, and keep batches in their convoy
- [870](../870-apply-a-scrape-as-a-row.md) Apply a scrape as a row, and load what it needs in stages
- [851](../851-shorten-the-round-and-send-a-convoy.md) Shorten the round to 150 ms, and send a leader's batches in one message
- [013](../013-pace-writes-by-batches.md) Pace writes by batches, and give a triple one leader
- [195](../195-give-each-leader-a-turn-in-every-round.md) Give each leader a turn in every round
- [196](../196-let-senders-take-turns.md) Let senders take turns
- [197](../197-pause-young-bodies.md) On a full link, pause the youngest bodies
- [306](../306-commit-a-round-together.md) Commit a round together, and hold steady senders for it
- [307](../307-remember-what-the-last-scrape-showed.md) Remember a late sender's series, and guess the next row
- [308](../308-take-new-series-with-fewer-look-ups.md) Take new series with fewer look-ups, and give their memory back
- [236](../236-read-labels-only-when-a-write-needs-them.md) Read a series' labels only when a write needs them
- [237](../237-hash-sixteen-keys-at-once.md) Keep SHA-256, and hash sixteen keys at once
- [239](../239-wait-for-a-burst-of-new-series.md) Wait a moment for a burst of new series
- [862](../862-keep-new-series-as-numbered-labels.md) Keep new series as rows of numbered labels, and compress their entries
- [941](../941-hash-a-new-series-once.md) Hash a new series' labels once on each node
- [942](../942-read-usual-otlp-in-place.md) Read OTLP's usual metrics in place, and larger requests in one pass
- [940](../940-wake-less-for-each-write.md) Give every node timer slack, and hold senders from ten requests a second
- [861](../861-import-by-chunks.md) Carry a backfill's floats as chunks
- [357](../357-hand-writes-off-from-a-starved-query-node.md) Hand writes off from a query node that is short of cores
- [910](../910-take-turns-at-a-query-nodes-cores.md) Take turns at a query node's cores
- [102](../102-bound-what-one-write-can-cost.md) Keep out-of-order samples in a B-tree, and count a large write before keeping it
- [1190](../1190-let-a-series-have-tenures.md) Let a relabelled series have tenures, and keep the incumbent
- [1220](../1220-a-final-refusal-needs-proof.md) a final refusal needs proof

## Measurements, audits and attempts

- [240](../240-what-a-sample-still-costs.md) What a sample still costs
- [309](../309-what-a-sample-costs-now.md) What a sample costs now
- [863](../863-what-each-way-in-costs.md) What each way in costs
- [891](../891-what-a-sample-costs-with-all-changes.md) What a sample costs with all the changes together
- [853](../853-what-holds-writes-up-under-a-flood-of-reads.md) What holds writes up under a flood of reads
- [913](../913-longer-rests-do-not-help-writes.md) Longer rests do not help writes on stores with one thread
- [305](../305-count-what-small-reads-cost-a-crowded-store.md) Count what small reads cost a crowded store
