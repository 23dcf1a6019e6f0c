# A1: a failing leader took its shard along

**Showed.** A leader lost its link to one follower, and died 35 s later. The two healthy stores took no writes until an operator acted.

**Cause.** The leader demoted a voter that only it could not hear, and so made itself one of two.

**Fix.** A report says whether its sender hears every holder. No voter is demoted while the third hears it, and after 5 s the lead passes to the store that hears both.

**Test.** `replica.TestALeaderThatLosesOneLinkDoesNotTakeItsShardAlong`. `TestRecoverIsRefusedByAFollowerOfALeaderOutOfReach` now keeps the middle store from leading, so that its story stays the same.

**Cost.** Reports have three more flags. Beside one cut link, neither end can restart without the other's word.
