# RY2: nodes that caught up apart made an ended alert fire again

**Showed.** In 1 of 200 stories with overlapping faults. Three query nodes that could not hear each other caught up after an outage, and Alertmanager heard an alert fire, end, and fire again.

**Cause.** A node that was second in an evaluation read the state, and told what was new in it, in case its writer had stopped. But the writer had gone on, and had told the alert's end.

**Fix.** While an evaluation is due, only the node that stores it first tells. It also tells what the evaluation before may have left untold.

**Test.** `rules.TestNodesThatCatchUpApartTellOneStory`, `TestANewOwnerTellsAtOnceWhatTheLastHadOnlyStored`.
