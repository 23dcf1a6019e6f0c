# CM2: a store that once failed to open a new shard never took it up

**Showed.** The mix that found [CM1](bug-CM1-read-the-topology-again.md), run again with that mended. The store read the topology, but was out of file descriptors when it opened its new shards.
They stayed in mid-move after that had passed, and their backfill got 503. No sample was lost.

**Cause.** It tried again only for a shard whose configuration already named it, and a leader names a store only once that holds a replica.

**Fix.** After any such failure it tries again at each heartbeat.

**Test.** `replica.TestAShardThatCouldNotBeOpenedIsTriedAgain`.

**Cost.** Two lines in the log each second while the shard cannot be opened.
