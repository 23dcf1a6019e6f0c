# AX4: overdue hedges were charged for the wrong jobs

**Showed.** Five heaviest jobs that timed out were all hedged, and so would 660 have been. Beside a store that hung without knowing, the second job of 3 s was not hedged at all.

**Cause.** A hedge was charged its job's price: none if the job never ended, none if the credit was spent meanwhile, and all of it if the hedge had won at once.

**Fix.** A heaviest job that does not end is charged the time that its hedge ran. A hedge that wins within a quarter of the wait is free. Every other is charged, whatever is left.

**Test.** `scatter.TestJobsThatTimeOutUseUpTheHedgesOfTheirClass`, `TestAStoreThatHangsDoesNotUseUpTheHedges`.

**Cost.** After a hedge in vain, or of a job of over 5 s, its class has none until it has done 25 times that work. A store that says that it is stuck is hedged regardless.
