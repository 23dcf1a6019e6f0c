# T10: reads beside a full machine are slow on some seeds (open)

**Found by** a model that [read the eased tests again](550-read-the-eased-tests-again.md), in a simulation only.

**Showed.** With some machines at 110% of their capacity and the others at 60%, 3 of 20 seeds had a p99 of 1.4 to 2.2 s. The test allows 1 s, and passes on its own three seeds.

**Cause.** Not traced. No fix was tried.

**Test.** `scatter.TestKnownAFullMachineShedsOnEverySeed`.
