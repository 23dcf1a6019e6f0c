# H18: `recover` hears every store of the topology

**Showed.** A store that `fanout recover` had left out revived the old history: 50 of 100 writes were lost.

**Cause.** The disks in reach were trusted to say whether the absent store was one of two voters.

**Fix.** It is refused while any listed store is silent, and names the commands that remove one ([111](111-ask-every-store-and-name-the-founding.md)).

**Test.** `replica.TestOneOfTwoVotersThatIsLeftOutRevivesNothing`.

**Cost.** A store that is gone, or is new, must be started or removed first.

**Listed again.** If that store was listed again with its old folder, and its partner's disk was empty or old while the third was away, the two revived the old history.
Refusing to reuse a name would not hold for a topology that is edited by hand. But a removal and a return are two versions of the topology. So a leader now records each version in the configuration, and a replica
whose topology is two versions past that polls every listed store of the shard.

**Test.** `replica.TestAStoreThatIsListedAgainRevivesNothing`, `TestEditsOfTheTopologyLeaveTwoVotersFreeToRestart`.

**Cost.** One entry in each shard for each version. If the version rises by two while a shard has no leader, a replica that restarts waits for a dead holder, until that is started or removed.
An operator who goes back to the old topology file, version and all, has [H21](bug-H21-go-by-the-shards-own-stores.md).
