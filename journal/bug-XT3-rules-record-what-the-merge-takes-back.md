# XT3: rules record what the merge takes back (open)

**Found by** a model that tested HA pairs.

**How it shows.** The leader of a real, punctual pair loses one target at scrapes of 30 s. Of 48 values that Fanout's rules recorded, 12 and 11 differed from their query later: 0 for 7. `up == 0` fired in 5 evaluations, though `up` never shows 0.

**Cause.** A standby's samples show only once their run has lasted, and then from the first on. That dates them back by up to 130 s, and rules run 30 s behind.

**Proposed fix, not tried for lack of time.** Have a rule wait until what it has read is settled (`pairs.Settled`), which delays alerts while a run is undecided.

**Test, expected to fail.** `store.TestKnownWhatARuleReadsOfAPairStaysTrue` asks a query 30 s behind, as a rule does, and again later. It runs no ruler, so a fix in the ruler must replace it.
