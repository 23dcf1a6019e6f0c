# RZ3: a group read the hole that another had left

**Showed.** After an outage of 4 hours, a slow group skipped 96 minutes. A quick group that reads it did not, so it recorded wrong values, and an alert on absence fired.

**Cause.** Each group decided alone what to leave out, and R19 gave each its own 5 minutes for what is long ago. A reader also overtook its source if one evaluation of that took over 30 s, or if the seal was fast.

**Fix.** Query nodes tell each other of holes, and a reader leaves the same times out and fills them after its source. It waits for a source until 5 minutes after that was last seen to catch up.
While the seal is over 2 hours behind it hurries no rule, and a group that it overtakes gives up on what is long ago.

**Test.** `rules.TestAGroupDoesNotReadAnothersHole`, `TestAGroupDoesNotOvertakeAnotherAfterAnOutageOfHours`.

**Cost.** The reader's other rules leave those times out too.
