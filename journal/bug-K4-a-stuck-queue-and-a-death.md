# K4: A stuck queue left a hole if its sender died

- **Found by** the project, as a known limit.
- **Cause.** The standby's samples were dropped by the target's turn.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost. They show up to twelve scrapes and 3 minutes late.
- **Still open.** A sender that dies between two requests of a scrape leaves that scrape incomplete. If the lost request had a stale marker, a state counts beside its successor until the takeover: for 37 s at an interval of 15 s.
- **Failed attempt.** A standby's stale markers were stored even out of turn. That left 7 s of the 37, up to the standby's own scrape. But a standby's failed scrape then ended the holder's live series (`TestAStandbysFailedScrapeCutsNoHoleIntoANewJob`).
  Remote write does not say that a scrape is complete, so a lost request cannot be told from one that is late.
- **Test.** `TestAStuckQueueOfASenderThatDiesLeavesNoHole`, and for the rest `TestKnownASenderThatDiesWithinAScrapeCountsOnce`, in `internal/ingest`.

**Since [700](700-the-rule-for-ha-groups.md).** The state counts twice for 22 s in that story. A leader that restarts without losing the lead has the same effect. See `TestKnownASenderThatDiesWithinAScrapeCountsOnce` and `TestKnownAQuickRestartOfTheLeaderDoublesNoState` in `internal/storage/pairs/pairstest`.
