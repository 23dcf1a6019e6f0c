# VW3: the reader of a group that was renamed during a stop took its missing results for a fact

**Showed.** The only query node was stopped for 15 minutes, and a group was renamed meanwhile. Its reader made up for the stop, and recorded 0 for `x or vector(0)` for 12 minutes.

**Cause.** Under its new name the group has no marks, so it starts at the present like a new one, and told of no hole.

**Fix.** A new group says when it began. A reader that is late, and further from that time than its lookback bridges, takes all before it for a hole. The reader decides, since it alone knows how far the old name had got: it never overtook that.

**Test.** `rules.TestAReaderLeavesOutWhatARenamedGroupDoesNotMakeUpFor`, `TestAReaderDoesNotOvertakeAfterARestartOfAllNodes`, `TestANewGroupCostsItsReaderNothing`.

**Cost.** The hole is never filled. A group that is merely added leaves none ([RU1](bug-RU1-an-added-group-leaves-no-hole.md)). Hellos have one more field.
