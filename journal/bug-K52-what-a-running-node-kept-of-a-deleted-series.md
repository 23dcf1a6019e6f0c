# K52: running nodes kept deleted labels after the purge

**Found by** the developers of 0.2.0, whose manual listed the places.

**How it showed.** `clean_tombstones` answered 204 while the label could be in the log of a store that the shard had left, in a query node's cache, in `metadata.json` and in `/api/v1/status/costs`.

**Cause.** The purge asked only the present replicas, and nothing erased metadata or the text of queries.

**Fix.** `clean_tombstones` also asks every listed node what it has left (`deletion.Leftovers`). A store answers for the logs and snapshots of shards that have left it, and a query node for its cache and metadata.
A deletion erases the metadata of the metrics of which it leaves no series. The tables pass on a count for each erased entry's hash, so a node that was away cannot bring it back, and a sender can.
It also drops the text of the tenant's queries from the ledger of costs, and ends all standing panels, whose renewals would save their text again.
`clean_tombstones` has each query node drop that text once more, since the deletion may not have reached it, and the copies of alerts whose groups are gone. Those showed in a file once the test planted its label through rules too.

**Failed attempts.** One refused connection first counted as proof that a node had stopped. It could be 100 ms old, and the test got 204 beside a node that had just started. It now takes two.
Dropping all metadata without series would need no counts, but would take other tenants' entries.

**Cost.** One or two look-ups of metric names for each deletion. `clean_tombstones` takes up to a second longer, and gets 503 while a query node is paused or cut off.

**HA targets.** A deletion forgets a target if its selector covers all the target's series (`e2e.TestAPurgeTakesTheLabelsOfAnHATarget`). Forgetting also those whose senders had all stopped caused [NF2](bug-NF2-deleting-a-metric-doubles-the-others.md).

A target also keeps hashes of the labels that all of its series have had, so a deletion by `pod` or any other of those forgets it too (`ingest.TestADeletionByALabelOfAllItsSeriesForgetsATarget`). Each claim's shared labels are hashed for that.

**Still open.** A target of which some series stay keeps its labels until an hour after the seal has passed its last scrape. For one that dates from cluster version 2, see [UW5](bug-UW5-a-purge-leaves-an-older-targets-label.md). With `honor_labels`, a series can lack the `pod` of its `up`.
Going by all labels of the `up` was tried: a late standby's samples were then stored beside those of the series that stayed (`ingest.TestDeletingByALabelOfAnUpDoublesNoSeriesThatLacksIt`).
The book would have to keep the turns under hashes of the labels, which sweeps cannot select by. `ingest.TestKnownADeletionTakesItsLabelOutOfATargetThatStays` shows it.
An alert also keeps its labels for as long as it fires.

**Tests.** `e2e.TestAPurgeTakesWhatRulesHaveMadeOfALabel`, `e2e.TestAPurgeLeavesTheLabelNowhereAfterAnyTwoOperations`, `TestAPurgeWaitsForAQueryNodeUnlessThatHasStopped`, `TestAPurgeTakesTheTextOfQueriesThatTheDeletionHasMissed`, `store.TestAStoreAnswersForWhatItHasOfAShardThatHasLeft`, `metadata.TestAnErasedEntryComesBackOnlyFromASender` and `query.TestNoPanelStandsThroughADeletion`.

Cluster version 4 has no such state: see [710](710-every-shard-gets-every-pulse.md). A group's turns have only its senders' names.
