# AW4: a store that stuttered and was elected twice kept the lead for good

**Showed.** In simulation, as a result of [AZ1](bug-AZ1-the-lead-itself-may-be-the-burden.md). One store stuttered in pauses of 350 ms while the other two restarted. In 4 of 12 runs it still led a minute later, beside two sound stores.

**Cause.** Two leads without a free second were taken to show that the lead is the burden, even if the store had crawled before it took them.

**Fix.** A lead counts only if the store was not crawling when it took it.

**Test.** `replica.TestAStoreThatStutteredBeforeItLedStillGivesWay`.
