# VF4: moving over 32 rules of one name cut holes in their series

**Found by** a model that tested the fixes of rules. 0.2.0 has it after a rename, but not after a move.

**Showed.** 100 groups each recorded one metric for their own job. One edit moved each rule to another group, and the sum fell to 77 for 14 s. After a rename with a longer interval it fell to 84 for 57 s.

**Cause.** Only the 32 newest namesakes are tried as a rule's successor, and here all were equally new.

**Fix.** A node notes from which group a rule has come unchanged, and those go first. Next come those that select the labels of its series with `=`, which also works if the definition has changed or a restart has lost it.

**Still open.** If neither tells them apart, most successors are not tried, and their series get a stale marker.

**What failed.** To rank by the definition that a retirement remembers left 12 holes in 50 series. The search for leftovers retires the same group, and knows no definitions.

**Not chosen.** To try all costs the square of their number, which is what [RG1](bug-RG1-trials-of-namesakes-pass-the-memory-limit.md) had to bound. To take the untried for successors would end the series of every rule with many namesakes late, and a sum would count those beside their real successors.

**Tests.** `rules.TestManyNamesakesThatMoveAtOnceKeepTheirSeries`. `TestKnownManyNamesakesThatMoveInARestartKeepTheirSeries` is expected to fail.

The rest was fixed by [the record of rules](740-run-rules-from-one-record.md), and those tests now pass.
