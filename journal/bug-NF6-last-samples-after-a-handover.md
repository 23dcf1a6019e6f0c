# NF6: A handover loses the last samples of one sender's series

- **Found by** a model that tested the newest fixes.
- **Showed.** The preferred sender stalled for 30 s and then delivered everything. Lasting series that only one sender had lost their last 2 to 4 samples if they ended soon after a handover. Those that went on were hidden for up to 4 s. 0.2.0 loses the same samples, and more.
- **Cause.** A stint counts only pleaded samples, so the tail of a series that was stored in turn passes for a brief series. The holes are the markers of the handover's sweep, which stay between samples that are stored later.
- **Fix.** A plea names its series' last stored sample. If that is the sender's own, the tail is stored, as for [RE1](bug-RE1-a-stall-cuts-a-hole-in-a-lasting-series.md).
  A tail that ends within the gap is stored after the sweep and without its marker. Otherwise the sweep would spare it, or a replaced series would end before its successor shows.
- **Second fix.** A tail was still dropped if the twin's marker for it *might* have been forgotten. With 70 ends in each scrape, 9 samples were lost. Only a marker that is remembered now drops one (`TestOneSendersSeriesKeepTheirLastSamplesWhileManyOthersEnd`).
  The cost is that a state may count twice in such a target. With no marker remembered, 5 of RE1's 900 stories did.
- **Still open.** The holes need a marker to be withdrawn, as in [NF3](bug-NF3-a-sweep-cuts-a-hole-in-a-backlog.md).
- **Failed attempt.** The sweep spared a series that its old holder was still pleading for. That closed two of the test's five holes. It cannot close those of a stalled sender, whose backlog comes after the sweep, so it was left out.
- **Test.** `TestOneSendersSeriesKeepTheirLastSamplesAfterAHandover`, and for the holes `TestKnownOneSendersLastingSeriesShowThroughHandovers`, in `internal/ingest`. `TestKnownAStateCountsOnceWhileManyOthersEnd` shows the double.

**Since [700](700-the-rule-for-ha-groups.md).** The holes are gone, and churn no longer matters. A state still counts twice if it lasts in the standby before the leader sees it, which is HY4. See `TestKnownAStateThatTheSendersSeeChangeFarApartCountsOnce` in `internal/storage/pairs/pairstest`.
