# RM1: a group that was late went on after it had been edited or removed

**Showed.** In the fault `hostile-rules` on busy cores (seed 15812), a group whose evaluations took 11 s made four more after its file was removed. It still held memory at the audit, where a query got 429.

**Cause.** After each step a group waits for its next, or for a change. If it is late, both are ready, and Go chooses at random.

**Fix.** A change goes first.

**Test.** `rules.TestAGroupThatIsLateTakesAChangeAtOnce`.
