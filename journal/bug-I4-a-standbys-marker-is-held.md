# I4: a standby's stale marker was lost as the elected sender died

**Showed.** A pod counted twice for 5 minutes.

**Cause.** The marker was dropped as a duplicate of a sample that had no successor.

**Fix.** It is held, and stored if nothing follows: see [113](113-trust-an-interval-only-between-senders-that-keep-to-it.md). IX2 is a flaw in that.

**Test.** `shard.TestAStandbysMarkerIsHeld`, `TestEverySeriesEnds`, and the stories of `shard.TestAGroupReadsAsItsBestSender` in which a sender dies.
