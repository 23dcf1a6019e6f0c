# WH4: a second restart in a handback left a state beside its successors

- **Found by** a model that tested HA pairs.
- **Showed.** The preferred sender returned, delivered three scrapes, and was down for another 40 s. A state counted twice for 32 s, in 1 of 88 stories. 0.2.0 was right.
- **Cause.** The standby's scrapes that gave way were stored, but for the last one's stale marker. The sweep at the start of the standby's own next turn had run by then, and `prolong` in `ha/appeal.go` ([HW5](bug-HW5-an-outage-in-a-handback-leaves-ended-series.md)) repeated a sweep only before another sender's turn.
- **Fix.** It repeats the sweep before any next turn.
- **Numbers.** Of 600 random second restarts, 6 miscounted before, and none after.
- **Test.** `TestASecondRestartInAHandbackEndsWhatWasReplaced` in `internal/ingest`.
- **Cost.** One more sweep after a failed handback. It changes how an entry of cluster version 3 is applied.
