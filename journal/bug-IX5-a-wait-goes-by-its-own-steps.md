# IX5: a standby waited five minutes with a series that it scraped every 15 s

**Showed.** In a job that is scraped every 5 minutes, a target with an interval of 15 s that only the standby reached lost its first 305 s. A takeover may last 60 s there.

**Cause.** The wait of I1 lasted one reach of the target or the job, whatever the series' own steps were.

**Fix.** A wait remembers its first sender's first step, and lasts no longer than one reach of that.

**Test.** `shard.TestAWaitLastsNoLongerThanItsOwnStepsAllow`.

**Cost.** A wait reserves 128 bytes, not 96.
