# 415: An import takes turns for each target

**Problem.** Choosing a replica for each series stored both replicas' versions of series that come and go ([OP1](bug-OP1-import-counts-a-pair-twice.md)).

| Option | Verdict |
| --- | --- |
| Import only one replica | Loses what the other has of its outages. Not built |
| Turns from the timestamps of all of a target's series | Needs no `up`, but reads everything twice, and exporters' own timestamps blur the scrapes. Not built |
| Turns from `up`, and nothing outside them | Drops for good a series that only the standby has. Not built |
| Turns from `up`, and outside them only what lasts | Chosen |

**Choice.** An import divides a day by metric, so a target's series are never all at hand. `up` is read first, and reduced to a few turns for each target.
The cluster's `up` counts first, and a stored scrape belongs to the replica that has its timestamp. So a run that is interrupted or repeated finds the same turns.
Only successful scrapes count, as among live senders. A handover ends, with a stale marker, the series that the next holder lacks.

**Cost.** A standby's series that lives for under three scrapes is dropped, or under 20 if the other replica has it at times. Those numbers are estimates: a state that flips at random
looks lasting for three scrapes about once in a hundred. Series without an `up` are still chosen one by one.
