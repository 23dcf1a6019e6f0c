# RZ2: a second jump backwards was taken on trust

**Showed.** While alerts went on after a correction, the clocks were wrongly set back again. A true alert ended at once, and later fired again.

**Cause.** What the senders had shown of the first jump counted for the second, until one of them was seen ahead.

**Fix.** Each jump begins the wait for the senders anew.

**Test.** `rules.TestASecondJumpMustBeBorneOutToo`.
