# Q11: one slow query stopped a heavy rule

**Showed.** The rule's newest result got 59 s old, and not 18.

**Cause.** A rule went first in the queue, but could pass nothing that had left it.

**Fix.** A rule may leave whenever no other rule of its class is on the stores, and its ticket is an hour old, so stores run it before what they have begun.

**Test.** `overload.TestAHeavyRuleKeepsItsTimeBesideSlowQueries`.

**Cost.** Heavy rules that fill the stores leave nothing to clients' queries of their class.
