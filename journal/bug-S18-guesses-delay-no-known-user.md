# S18: guesses delay no known user

**Showed.** 50 wrong passwords a second held a known user's write for 41 s.

**Cause.** Guesses pushed right passwords out of one cache, and waited for bcrypt even after their clients had left.

**Fix.** Right and wrong passwords are remembered apart. Hosts take turns at bcrypt, and a request leaves the queue with its client, or with 503 after a second. `rate_limit` counts only requests that have passed, and answers 503, since Prometheus drops a batch on 429.

**Test.** `TestGuessesLockNobodyOut`.

**Cost.** A first login from the guesser's own address may need several tries.
