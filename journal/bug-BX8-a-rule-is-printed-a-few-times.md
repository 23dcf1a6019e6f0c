# BX8: a rule is printed only a few times

**Showed.** By reading, and then in the test: looking for rules to fuse printed a rule once for each of its matchers. With 2,400 matchers that is over 500 MiB, which nothing reserved.

**Cause.** `Plan.Variants` had no bound.

**Fix.** It tries the first 16 matchers.

**Test.** `TestARuleWithManyMatchersIsPrintedOnlyAFewTimes`.

**Cost.** Rules that differ only in a later matcher are not fused.
