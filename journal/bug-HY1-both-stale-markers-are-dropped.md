# HY1: a healthy pair's stale markers are both dropped, so an ended series still shows (open)

**Found by** a model that tested HA pairs. It breaks P42 and "a healthy pair reads exactly as one of its senders", and is a regression from 0.2.0.

**Recipe.** Two real Prometheus servers scrape one target every 5 s, with no fault. The exporter shows a series to the standby for 100 s, and to the elected sender only for the last 5, 10 or 15 s of those.
It ends in both at once. Count three such series 100 s later.

**Showed.** Fanout counts 3, and both senders none, in 2 runs of 2. It passes if both have the series throughout, and on 0.2.0.
Scripted senders with random series showed it too, also when the elected sender had the series for one scrape and the standby ended it 35 s later. The standby's last two samples were lost as well.

**Cause,** by reading. It came with cf0b8c58. Once `Heir` is set, `sight` stops renewing the series' turn and ends the stint. The elected sender's marker then falls in the gap after that turn:
`Overrule` drops it, and `Weigh` takes the standby's live sample for proof. The standby's own marker begins a new stint that is not lasting, so `decide` drops it. No sweep follows a single series' handover.

**Tried.** Nothing yet. A marker should be dropped only if the series is ended, or goes on, in the store.

**Test.** `ingest.TestKnownASeriesEndsThoughTheElectedSenderGotItLate`.
