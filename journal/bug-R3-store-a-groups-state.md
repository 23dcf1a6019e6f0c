# R3: a group's state is stored, and its new owner reads it

**Showed.** After a takeover a series never ended, and a target that was up paged.

**Cause.** The new owner evaluated the past again to learn what had been stored, though samples had arrived since.

**Fix.** Each evaluation stores a *mark* for each rule and for the group, and a *member* for each alert ([the format](../docs/formats.md#the-state-of-rule-groups)). The mark is written last, and names its writer, so of two nodes that make one evaluation the second learns of it, says nothing, and reads the state. Stores hide these series from every selection, and the write path refuses their name. The alerts' state machine is now ours, since the library's cannot be given a state. Replay, retracing and the search for what had been told are gone. `ALERTS` is read only by a rule with no mark.

A recording rule's series are those of its metric at the mark's time. If another rule may write that metric, they are listed as members. If a client does, at the same millisecond, the count shows it, and only then is one evaluation made again. Members for all recording rules would have doubled their series.

**Test.** `rules.TestATakeoverEndsWhatWasStored`, `TestRulesAreThoseOfOnePrometheusThatNeverStopped` (random stories against the library), `e2e.TestNoClientSeesOrWritesTheStateOfRules`. Of the two suspicions, both were true: `TestAnAlertGoesOnThroughANewIntervalAndATakeover` and `TestANewOwnerRepeatsAResolve`.

**Cost.** A series for each group, rule and alert, which counts toward the limits; resolved alerts are stored for 15 minutes. One more write for each alerting rule and each group in an evaluation. A handover pauses a group for about 2 s. A look-up has one more field on the wire.
