# H15: a restore reads no clock

**Showed.** One clock was a day ahead at `restore`, and 0 of 441 steps were cached.
**Cause.** The restored replica reported all samples as changed until that machine's time.
**Fix.** It drops its timeline instead ([Q5](bug-Q5-name-a-log-by-its-eras.md)).
**Test.** `shard.TestSoDoesARestoreAndItReadsNoClock`.
