# CX1: a disk that came back took healthy leaders past their memory

**Showed.** After syncs had hung for 40 s, that store and its leaders reached up to 1.1 GiB of 512 MiB. The fault `hung-syncs` found it.

**Cause.** The store answered each of the heartbeats that had queued, and each answer had the leader read and send the same 256 KiB again.

**Fix.** An envelope keeps only the last answer to a shard's heartbeats.

**Test.** `replica.TestAStoreThatWakesAnswersOneHeartbeatOfMany`.
