# HW5: an outage during a handback leaves ended series

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** After an uplink outage of 75 s, a count of 30 read 31 to 39, in 7 of 9 runs. 0.2.0 was right in 7 of 7.
- **Cause.** The scrape that gave way is set aside, and stored when the heir does not come. The target's turn did not grow with it, so the sweep at the later handover spared its series for their later sample.
  An heir's backlog could also get a turn among such scrapes, and add its own version of a state.
- **Fix.** `prolong` in `ha/appeal.go` has the turn reach to each such scrape that is stored, and repeats the sweep if there has been a handover since.
- **Second fix.** A backlog can get a turn of one scrape just before the standby's next. Its sweep looked a scrape ahead, saw the next sweep's marker, and wrote none: a state counted twice for under a scrape. It now stops before the next turn.
- **Not chosen.** Only to widen the sweep would let the heir's turn begin within 10 s of the stored scrape. Its first scrape would be dropped, and the sweep would then end the steady series.
- **Numbers.** Of 3,000 random outages around a handback, 105 miscounted before, and 10 after. With the second fix, none of 6,000 did.
- **Test.** `TestAnOutageInAHandbackEndsWhatWasReplaced`, `TestALateHeirAddsNoStateToScrapesThatAreStored` and `TestAShortTurnIsSweptThoughTheNextHasBeen` in `internal/ingest`.
- **Cost.** In so short a turn, a series that is out of step with its target may be hidden until its next sample, as in [HW4](bug-HW4-a-sweep-hides-series-of-another-phase.md). Both fixes change how an entry of cluster version 3 is applied.
