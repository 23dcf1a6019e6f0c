# R18: a node takes back what it repeated

**Showed.** A waiting node repeated an alert that another had resolved.

**Cause.** It repeated from memory, and gave the group up in silence.

**Fix.** See [R8](essay-rule-state.md#when-the-stores-cannot-be-read). Resolved alerts are stored, so any owner repeats them for 15 minutes. A node that learns of a later state, or gives the group up, resolves what it had been repeating.

**Test.** `rules.TestANodeThatWasCutOffTakesBackWhatItRepeated`, `TestTwoOwnersTellOneStory`.

**Open, and no fix is possible.** A node that reaches only Alertmanager cannot tell whether the others are down, and then it must keep its alerts firing: `TestKnownANodeThatIsCutOffRepeatsNoResolvedAlert`.

Asking Alertmanager first would not settle it. An alert that it lacks may have been resolved by another node, or lost with a request or a restart, and to keep silent then would end a true alert.
