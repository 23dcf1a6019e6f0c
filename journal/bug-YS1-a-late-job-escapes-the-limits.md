# YS1: A job that stayed late escaped the limits on series

This is also YS3.

**Found by** a model that tried to break the fix of XN4, which had brought both. No release had them.

**How it showed.** A job that was steadily late had 2,970 series where 600 were allowed, and no alert fired (YS1). Another held no room, so it lost half of its series to a newer job once it had caught up (YS3).

**Cause.** No sample of a backlog made its series active, however long the series went on.

**Fix.** That holds only until the end of the period in which the series arrived. A backlog that drains brings and ends its series within one, and a late sender's go on into the next.

**Cost.** A late job can still pass its limit by the series that began in this period: the same script now has 690 for 600. A drain that spans a period's end activates the series that are live at that point of it.

**Test:** `TestAJobThatStaysLateKeepsToItsLimitAndHoldsItsRoom`.
