# BQ5: in a surge of light queries, a few heavy ones of new shapes were refused late

**Showed.** In the simulation of `test/overload`, with twice the capacity in light queries and two to six heavier ones of new shapes a second over three query nodes,
84 to 90% of the heavier ones that failed were refused within 2 s. Before [BM1](bug-BM1-light-reads-refused-for-nothing.md) it was 95 to 98%.

**Cause.** BM1 cut the light queue only while four had gone from it to the heavy one in 5 s. Fewer waited for its whole 3 s, to be priced.

**Fix.** It is also cut while it has itself refused within 5 s, and a heavy queue stands. It is overloaded then, so that costs no answers, and it cannot cause a first refusal. The share is 95 to 98% again.

**Test.** `admit.TestALightLaneThatRefusesAnywayIsShortBesideAHeavyOneThatStands`.
