# FB3: a refused series' metadata outlasts its deletion

**Found by** a model that tested the fix of GY6.

**How it showed.** A write had metadata, and its only sample got 400. After a deletion by `job` or by a pattern of names, and a purge, the name and help were still there.

**Cause.** A deletion knows only the names of stored series, and those that its selectors spell out.

**Fix.** Metadata that comes with its series, by remote write 2.0 or OTLP, was kept while the request was still being decoded. A new entry now waits for the shards' answers, and is dropped if all of its samples were refused. A selector that has only matchers of `__name__` also takes the families whose names it matches, if they have no series.

**Still open.** Remote write 1.0 sends metadata apart, with no label. Take two runs in which only the `job` of the refused series differs: the cluster's state is the same, yet a deletion by one `job` must take the entry in just one. So no fix is possible without keeping the labels of refused series, which is the leak of [GY6](bug-GY6-a-purge-left-refused-labels.md). Delete such a metric by its name.
That also goes for an entry whose only samples were an HA standby's, and for new entries beyond a sixteenth of a request's memory. Both are kept as before.
A request just under the size limit, with 16 MB of new metadata, showed the second: all its samples were refused, and 1,005 families stayed. It got the same answer as without metadata, so what is held back did not starve it.

**Cost.** One more look-up in the table for each family in a request. A request that gets 503 leaves its new metadata to the resend.

**Tests.** `e2e.TestARefusedSeriesLeavesNoMetadata`, `TestMetadataWithoutSeriesIsDeletedByItsNameAlone`, and for what is open `TestKnownADeletionByJobTakesMetadataThatCameWithoutItsRefusedSeries`.

Since [772](772-erase-all-metadata-without-series.md), each deletion and purge erases all metadata without series, which ends what was left.
