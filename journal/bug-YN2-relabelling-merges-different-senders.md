# YN2: Relabelling merges the series of different HA senders (open)

**Found by** a model that tested the shard's first rule. `8d057ec8` has it too.

**How it shows.** A rule gives two sites one value of `cluster`, or gives a lone sender's series the labels of a pair's. Every write gets 204. One series is hidden while the other runs, and when that stops the two are joined: a rate of 1 read 344. Every sample is stored.

**Cause.** A hold is of one stored series, and each sender has its own copy. So origins are compared only within a sender.

**Not yet tried.** The origin would have to leave out the sender, and a new holder be compared with those of the family's other copies. Senders see a pod go at different times, so only a lasting overlap is proof. Refusing every rule that changes a group's label would break plain renamings.

**Test:** `TestKnownRelabellingMergesNoSeriesOfDifferentSenders`.
