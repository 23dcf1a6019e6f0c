# H17: no clock dates a fork

**Showed.** Two clocks were slow at a second `fanout recover`. A disk of the first then erased 100 of 100 writes.

**Cause.** Forks were ranked by the time in their terms.

**Fix.** As [H2](bug-H2-histories-have-no-rank.md). A fork's term is past its parent's by a random number of eras, and says nothing about any other history.

**Test.** `replica.TestWrongClocksAtARecoveryEraseNothing`, `TestWrongClocksAtARollbackEraseNothing`.
