# QM1: every query that reads twice is checked for a write in between

**Showed.** On an idle node, with one write during the query and all values 1: `sum(m) / count(m offset -0.0005)` was 0.5; `sum(m / on() group_left count(m))` was 2 behind the seal, during a backfill;
and `changes(count(m)[2m:1m])` was 1, though the count is the same at both steps with the write or without.

**Cause.** Q9's second try was only for a plan with two inputs that read, and for a window that is not sealed. A query that is left to Prometheus's engine has no inputs, but reads each selector by itself.
A backfill writes behind the seal. A subquery joins cached steps with new ones.

**Fix.** `Plan.ReadsTwice` counts the first and the last of those, and `overtaken` no longer looks at the seal.

**Test.** `query`: `TestSoIsOneThatIsLeftToTheEngine`, `TestSoIsOneThatABackfillOvertakesBehindTheSeal` and `TestSoIsASubqueryOfWhichSomeStepsWereCached`.

**Cost.** On a node that is not busy, those queries have one more round trip, and up to four tries while their window is written into. What stays of Q9 holds for them too.
