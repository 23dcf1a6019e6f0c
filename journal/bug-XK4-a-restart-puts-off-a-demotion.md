# XK4: a restart put off a dead store's demotion

**Found by** a model that tested replication on real processes, at 8d057ec8.

**How it showed.** A store died, and the leader restarted 18 s later. At 35 s the third store came back empty, as it may, and waited for the dead one.

**Cause.** A process counted a peer's silence from its own start.

**Fix.** A store says beside its reports how long it has been without each peer, and keeps that in its marks. A new process goes on from the longest, until it hears that peer. The marks cover two stores that restart at once.

**Cost.** A store that restarts beside a long cut may demote a peer that has only just died.

**Tests.** `TestRestartsDoNotPutOffADemotion` failed in all four cases, and `TestSimulationOfOutages` finds it.
