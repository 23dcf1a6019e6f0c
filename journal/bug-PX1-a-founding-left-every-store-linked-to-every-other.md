# PX1: a founding left every store linked to every other

**Showed.** 300 stores on 32 cores took minutes to start, and then wrote 220,000 samples a second with every core busy. 120 idle stores used 2.6 cores, and each had 242 sockets.

**Cause.** The fix of H3 has every store hear from every other before it founds a shard. A peer was never forgotten, each round of the event loop goes through all peers several times, and each link has its buffers and pings.

**Fix.** A store that has more than six peers forgets those that have no part in any of its shards and have said nothing for 5 s, and hangs up. Three loops that were quadratic in peers no longer are. The founding still waits for every store.

**Test.** `store.TestTheWitnessesOfAFoundingAreForgotten`.

**Cost.** The first start of a cluster still takes work that grows with the square of its stores.
