# GX5: a saved promise blocked other growth

**Found** by a model that tested the fixes of K9 and K45.

**Showed.** After a hand-over was cut short, adding other stores was refused though all nodes ran, and a restart no longer ended that. Through a query node of 0.2.0, the first change was then refused too.

**Cause.** The stores being added counted as silent, but they are started only afterwards. And a node saved a promise that 0.2.0 took for a refusal, and so never dropped.

**Fix.** Only nodes of the topology in use must answer. A node promises beside a rival only if the proposal says that its leader understands that.

**What stays.** Until the query node is upgraded, only the first change can be handed over through it.

**Cost.** One field in a proposal.

**Test.** `spread.TestOtherSplitsMayFollowAHandOverThatNoNodeHasTaken`.
