# RX1: the heir hears of a resolve before Alertmanager

**Showed.** A resolved alert fired again if its node died together with the quorum.

**Cause.** The replica that was left had not heard of the resolve, and the new owner went by it.

**Fix.** The copy of [R17](bug-R17-the-heir-holds-a-copy.md) is sent, and written to disk, before the notification, and the later of copy and store counts.

**Test.** `rules.TestAResolveStandsThoughItsNodeDiesWithTheQuorum`, `TestAResolveStandsThoughAllQueryNodesDieWithTheQuorum`.

**Cost.** A notification waits up to 0.5 s for an heir that has just gone silent.
