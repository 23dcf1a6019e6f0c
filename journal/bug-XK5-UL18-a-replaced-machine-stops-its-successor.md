# XK5, UL18: a replaced machine that started stopped its successor

**Found by** a model that tested replication on real processes, at 8d057ec8.

**How it showed.** A replaced machine was reset within 25 s of another store's death. Nobody dialled it, and yet its successor gave up its marks, and waited for the dead store.

**Cause.** A peer counted an exchange of marks for any envelope, also from a process that had never heard it, or from one that had died.

**Fix.** Each envelope has a digest of the last witness that its sender has had from the receiver. A process with other marks is ignored until that is the present one. It gets no report before, so it has made no promise.
The report's proposal, to count once the process has echoed the peer's incarnation, is not enough: an old process that only wakes still knows that. It is the rule for builds that send no digest.

What a peer may count after parting marks is now in the marks, so it outlasts a second restart.

**Cost.** A start without marks takes one more round trip. A store that founds its shards skips it.

**Tests.** `TestAReplacedMachineThatStartsStopsNothing` failed in 8 of 9 cases, and `TestSimulationOfOutages` finds it.
