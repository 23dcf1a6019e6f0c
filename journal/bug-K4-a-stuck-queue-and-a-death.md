# K4: A stuck queue left a hole if its sender died

- **Found by** the project, as a known limit.
- **Cause.** The standby's samples were dropped by the target's turn.
- **Fix.** A sample that is out of turn needs proof, and is otherwise set aside and stored if its series lasts. [401](401-proof-from-the-series-own-shard.md) has the attempts and the cost. They show up to twelve scrapes and 3 minutes late. A sender that dies between two requests of a scrape still leaves that scrape incomplete.
- **Test.** `TestAStuckQueueOfASenderThatDiesLeavesNoHole` in `internal/ingest`.
