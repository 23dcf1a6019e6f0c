# OU2: Remote read came out of order, so a Prometheus counted series twice

- **Found by** a model that tested what Fanout assumes of other programs.
- **How it showed.** A sender's series were first stored with their replica label, and later without. It read them back, and its `sum` of three series of 10 was 40.
- **Cause.** `HALabels.Rejoin` left each joined series in the place, and with the labels, of its first version. The client removes the replica label, and merges the stream as if it were still sorted.
- **Fix.** If only some of the series have the label that the request names, it is removed from all, and they are sorted again. If all have it, they are sent as stored.
- **Cost.** One sort, in reads that span the change.
- **Test.** `TestASenderReadsItsSeriesInOrder` in `internal/ingest`.
