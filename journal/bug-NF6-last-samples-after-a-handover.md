# NF6: A handover loses the last samples of one sender's series

- **Found by** a model that tested the newest fixes.
- **Showed.** The preferred sender stalled for 30 s and then delivered everything. Lasting series that only one sender had lost their last 2 to 4 samples if they ended soon after a handover. Those that went on were hidden for up to 4 s. 0.2.0 loses the same samples, and more.
- **Cause.** A stint counts only pleaded samples, so the tail of a series that was stored in turn passes for a brief series. The holes are the markers of the handover's sweep, which stay between samples that are stored later.
- **Fix, in part.** A series that ran on into its sender's turn has an older stint in the book. Its tail now counts from that one's start (`Single.runsOut`).
- **Still open.** A series that began in turn has no such stint. Its plea would have to say since when it is stored, which was not tried. The holes need a marker to be withdrawn, as in [NF3](bug-NF3-a-sweep-cuts-a-hole-in-a-backlog.md).
- **Test.** `TestASeriesThatRanOnIntoATurnKeepsItsLastSamples`, and for the rest `TestKnownOneSendersLastingSeriesStayWholeThroughHandovers`, in `internal/ingest`.
