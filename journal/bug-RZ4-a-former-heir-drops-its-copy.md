# RZ4: a former heir fired a resolved alert again

**Showed.** After a rolling restart an alert ended. Within four minutes the cluster stopped, and the first query node to return fired it again, for as long as it was alone.

**Cause.** That node had been the heir while another was down. It kept its copy, which nobody brought up to date.

**Fix.** A node that is neither owner nor heir drops its copy, once the owner has made another evaluation.

**Test.** `rules.TestAFormerHeirRepeatsNoResolvedAlert`. A node that was itself down as the alert ended cannot know: that is [R18](bug-R18-take-back-what-was-repeated.md).
