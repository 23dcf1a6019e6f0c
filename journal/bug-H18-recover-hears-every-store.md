# H18: `recover` hears every store of the topology

**Showed.** A store that `fanout recover` had left out revived the old history: 50 of 100 writes were lost.

**Cause.** The disks in reach were trusted to say whether the absent store was one of two voters.

**Fix.** It is refused while any listed store is silent, and names the commands that remove one ([111](111-ask-every-store-and-name-the-founding.md)).

**Test.** `replica.TestOneOfTwoVotersThatIsLeftOutRevivesNothing`.

**Cost.** A store that is gone, or is new, must be started or removed first.

**What stays.** If that store is listed again with its old folder, and its partner loses its disk while the third is away, the two revive the old history. They look like an empty disk beside a dead store, which must go on (P47). Nothing is erased when the third returns. `TestKnownAStoreThatIsListedAgainRevivesNothing` shows it.
