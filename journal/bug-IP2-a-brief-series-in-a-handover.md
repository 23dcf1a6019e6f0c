# IP2: a brief series that both senders saw is lost in a handover (open)

**Showed.** In 240 stories of groups with brief pods and faults, 19 of 27,800 series were dropped whole with a 202, though the best sender and another had seen them. With slower jobs beside them it was 29 of 45,533.

**Cause.** A better sender waits too, while only the standby's samples of the target or the job are being stored. If it has them back before the standby's scrape, then the standby waits, and neither starts the series.

**Open**, for lack of time. A wait could end once a sender that waited in it leads, or a better sender could never wait. Neither was tried, and either may count a replaced series twice.

**Test.** `shard.TestKnownABriefSeriesSurvivesAHandover`, expected to fail.
