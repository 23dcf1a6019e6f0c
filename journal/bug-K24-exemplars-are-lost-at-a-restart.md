# K24: a query node's restart lost its exemplars

**Found by** the developers of 0.2.0, by reasoning.

**Cause.** They were only in the memory of the node that took them.

**Fix.** The node appends them to a file before it answers, without a sync. It writes the table anew when the file is large, and after each deletion. `clean_tombstones` waits for that. A node that was stopped finds out what was deleted as in [entry 465](465-an-exemplar-knows-which-series-it-came-with.md). Nothing is saved before cluster version 3, since 0.2.0 would not purge the files.

**Cost.** A request with exemplars waits for one write to a file, for a second at most. Once one has taken 100 ms, none waits for a minute.

**Still open.** They are not replicated, so they are missing while their node is down, and backups lack them. They are promised as best effort, and no read passes for whole meanwhile: each asks every query node of the topology, and has a warning for each that fails to answer. Keeping them in the shards' logs is a new kind of stored data, and was not tried. Malformed and excess ones are still dropped without an error, which would have the sender drop or repeat its samples.

**What failed.** A prototype had each node copy a request's exemplars to the next query node before it answered. An exemplar then outlived the kill of its node.
But the copies share a table of fixed size, so a healthy cluster lost what it keeps today. Two query nodes of 512 MiB kept 89,312 of 140,000 exemplars, and without the copies all of them.
Beside a paused query node, each write with an exemplar took its whole patience of 1 s, in place of 6 ms. A second table would need its own memory, folder, sweep and purge. That was not built.

**No warning** is given for exemplars that are gone for good: with a node's folder, with a node that has left the topology, or by a power cut. A node on an empty folder has the same disk and messages as one that never took any. To tell them apart, the other nodes would have to record who has taken exemplars, and when. That was not tried.

**Tests.** `e2e.TestExemplarsOutliveARestart`, `exemplars.TestAFolderHasWhatWasSavedAndNothingThatWasPurged`, `TestADamagedFileOrAFailingDiskCostsOnlyTheCopy`, and for what is open `e2e.TestKnownExemplarsOutliveTheirNode`.

Since [773](773-exemplars-live-in-their-series-shard.md), exemplars are in their series' shard, which ends this.
