# PA3: A deletion with start and end took a part of a series that was set aside

- **Found by** a model that read the code, as a lead. A test on three stores in one process then showed it.
- **Showed.** The deletion succeeded if its range covered only some of the samples that were set aside, only those, or only the stored ones. The manual promises 400 and no change.
- **Cause.** Each parcel, and the series' shard, judged by its own samples whether the range covered the series.
- **Fix.** Before anything is erased, the query node goes through all parcels and probes for their selected series (`parcels_straddle.go`).
- **Cost.** A deletion lists the parcels twice. A sample that is set aside counts even if it would have been dropped.
- **Test.** `ingest.TestADeletionTakesNoPartOfASeriesThatIsSetAside`.
