# HX1: a store that a shard has left needs the word of one that should have it

**Showed.** Stores that a shard had left were recovered under an old topology. When the shard's own stores failed, reads fell back to the fork.

**Cause.** A history was refused only while two of the shard's own stores were known to contradict it.

**Fix.** A query node takes a history that is new to it only from, or on the word of, a store that its topology gives the shard.

**Test.** `feed.TestAStoreThatShouldNotHaveAShardNeedsTheWordOfOneThatShould`.

**Cost.** A query node that starts with a topology in which none of a shard's three stores has heard of the shard answers 503, until one has.
