# IX4: a series that only the standby saw, and briefly, is dropped

This describes the [elections by series](essay-ha-elections.md) of 0.1.0. [The fault model](../docs/fault-model.md) says what remains now that Fanout rules on whole scrapes.

**Showed.** In random stories of sparse series, 2 to 7% lose such an appearance. None has a gap longer than a takeover, and no series that is scraped steadily loses anything.

**Cause.** It is the price of [I1](essay-ha-elections.md#a-healthy-pair-counted-twice): a standby starts no series for one reach while another sender has the target. Queries then read as in that sender alone.

**Open.** No fix is possible that does not bring I1 back. Until the elected sender's next scrape, a brief series and one that replaces another are the same samples, and a query must show the one and not the other.
Putting the answer off, as was tried for IX11, does not help afterwards either: a version of a pod that came and went between two of the elected sender's scrapes is brief too, and would count twice.

**Test.** `shard.TestKnownASeriesThatOnlyTheStandbySawOnceIsKept`, expected to fail.

**Since [401](401-proof-from-the-series-own-shard.md),** a series that lasts in the standby alone is stored, and so is any target that only it saw (`TestASeriesThatOnlyTheStandbyHasIsStoredWhole`). The brief series stays open: see [451](451-what-no-design-of-ha-pairs-avoids.md).

**Since [700](700-the-rule-for-ha-groups.md).** A brief series is stored, but shows only to a selector that names its sender. See `TestKnownASeriesThatOnlyTheStandbySawOnceShows` in `internal/storage/pairs/pairstest`.
