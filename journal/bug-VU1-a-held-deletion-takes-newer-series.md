# VU1: a deletion that was held up took newer series

- **Found by** a model that tested the operator's tools. It came with the fix of [MV3](bug-MV3-deletions-fail-while-a-zone-restarts.md), and was never released.
- **Showed.** A deletion waited for a store, and its query node was cut off, from the client too. The client had the series deleted through another node, and wrote the right ones. When the cut healed, the old deletion ran: 0 of 200 acknowledged samples were left.
- **Cause.** A deletion takes only series below the ids that its survey saw, and the survey came after the wait.
- **Fix.** It now surveys when it arrives, which needs only the leaders. After a wait of a second or more it goes by those ids, and erases no sample that is set aside. If that leaves anything, it answers 503, since that may be older than the request too.
- **Not chosen.** Failing if another deletion has run meanwhile: a resend that finds no series leaves no trace.
- **Cost.** A deletion that has waited, and whose sender still makes new series, must be sent again. As in 0.2.0, a step that has not failed may be held up for 12 s.
- **Tests.** `e2e.TestADeletionThatHasWaitedKeepsNewerSeries`, `ingest.TestADeletionThatWasHeldUpErasesNothingThatIsSetAside`.
