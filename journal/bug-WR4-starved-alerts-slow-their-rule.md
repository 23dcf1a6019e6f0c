# WR4: alerts that were kept for a bad file slowed their rule

**Found by** a model that tested the fix of [RS4](bug-RS4-readers-of-a-bad-file-go-on.md), which caused it.

**Showed.** With 15,000 such alerts, an evaluation took 34 s and not 0.5 s.

**Cause.** Each alert was compared with each series of the bad file, and those were read again at every evaluation.

**Fix.** The series are indexed by the labels that they share with an alert. They are read once a minute, unless another alert ends. On real nodes the same evaluation then took about 1 s.

**Test.** `rules.TestAStarvedRuleLooksForItsSourceOnceAMinute`. No test times the comparison.
