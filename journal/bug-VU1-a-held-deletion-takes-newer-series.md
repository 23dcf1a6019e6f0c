# VU1: a deletion that was held up took newer series

- **Found by** a model that tested the operator's tools. It came with the fix of [MV3](bug-MV3-deletions-fail-while-a-zone-restarts.md), and was never released.
- **Showed.** A deletion waited for a store, and its query node was cut off, from the client too. The client had the series deleted through another node, and wrote the right ones. When the cut healed, the old deletion ran: 0 of 200 acknowledged samples were left.
- **Cause.** A deletion takes only series below the ids that its survey saw, and the survey came after the wait.
- **Fix.** It now surveys when it arrives, which needs only the leaders. Once it has been held up, it is refused if it selects a series with a later id, or samples that are set aside. It then deletes only below the first ids, since a leader of 0.2.0 cannot tell it of later ones. The first fix left [WH1](bug-WH1-a-slow-deletion-takes-newer-series.md) and [WH2](bug-WH2-a-held-deletion-forgets-a-newer-target.md).
- **Not chosen.** Failing if another deletion has run meanwhile: a resend that finds no series leaves no trace.
- **Cost.** A deletion that has waited, and whose sender still makes new series, must be sent again. A cut of under 12 s that begins in the middle of a step can still go unnoticed, as in 0.2.0. That is a case of K6.
- **Tests.** `e2e.TestADeletionThatHasWaitedKeepsNewerSeries`, `ingest.TestADeletionThatWasHeldUpTakesNothingNewer`.
