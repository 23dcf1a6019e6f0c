# H20: a replica that was cut off could not lend its time

**Showed.** Its two peers restarted with clocks 10 minutes ahead, and the seal passed the true time.

**Cause.** As H9.

**Fix.** As H9: a query node that kept running holds the clock to its own copy. It stays possible if no node in reach has kept running, or has a right clock.

**Test.** `replica.TestAQueryNodeBearsWitnessAgainstWrongClocks`, the case of the copy.
