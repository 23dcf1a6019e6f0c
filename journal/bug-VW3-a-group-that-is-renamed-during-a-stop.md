# VW3: the reader of a group that was renamed during a stop takes its missing results for a fact

**Showed.** The only query node was stopped for 15 minutes, and a group was renamed meanwhile. Its reader made up for the stop, and recorded 0 for `x or vector(0)` for 12 minutes.

**Cause.** Under its new name the group has no marks, so it starts at the present like a new one, and tells of no hole.

**Open.** There was no time. A group without marks could tell of a hole that ends where it starts, but then adding a group during a stop would leave a hole in all its readers.

**Test.** `rules.TestKnownAReaderLeavesOutWhatARenamedGroupDoesNotMakeUpFor`.
