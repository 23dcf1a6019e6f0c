# RX1: the heir hears of a resolve before Alertmanager

**Showed.** A resolved alert fired again if its node died together with the quorum.

**Cause.** The replica that was left had not heard of the resolve, and the new owner went by it.

**Fix.** The copy of [R17](bug-R17-the-heir-holds-a-copy.md) is sent before the notification, and the later of copy and store counts.

**Test.** `rules.TestAResolveStandsThoughItsNodeDiesWithTheQuorum`.

**Cost.** A notification waits up to 0.5 s for an heir that has just gone silent.

**Open** in the case that is open of R17: with the heir gone too, only the replica is left.
