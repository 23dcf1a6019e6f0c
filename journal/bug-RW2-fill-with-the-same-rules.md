# RW2: a hole was filled by rules that had changed since

**Showed.** A rule's label was changed. The new series appeared 19 minutes before the old one ended, and nothing ended it where the hole did, so a sum counted both.

**Cause.** The hole was filled by whichever rules the group had by then.

**Fix.** A hole has a hash of the recording rules, interval and offset that left it. Only those fill it.

**Test.** `rules.TestAHoleIsNotFilledByChangedRules`.

**Cost.** After such a change the rest of the hole stays. Hellos have one more field.
