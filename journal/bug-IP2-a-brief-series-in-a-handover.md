# IP2: a brief series that the best sender saw is lost in a handover (open)

**Showed.** In 680 stories of groups with brief pods, replaced series and faults, 52 of 111,115 series were dropped whole with a 202, though the best sender and another had seen them. So were 48 that only the best sender had seen.

**Cause.** A better sender waits too, while only the standby's samples of the target or the job are being stored: after its own fault, while it lags, or when the standby's scrape was the group's first.
A series that only it sees is then lost as in IX4. If it has the job back before the standby's scrape, then the standby waits, and neither starts the series.

**Tried.** Three rules were built, and each sample's fate was compared with today's. Half of the stories had fresh seeds. 200 of them replace series, and show double counts. The numbers are of series.

| Rule | Still lost: both saw it, only the best | Newly dropped whole | Counted twice for longer | Change sender more often, less often | Existing tests |
| --- | --- | --- | --- | --- | --- |
| A wait ends with a second sender's sample (580 stories, 100 that replace) | 0, 32 of 32 | 3 | 350 | 7,525, 829 | healthy groups fail `TestAGroupReadsAsItsBestSender` |
| A wait ends once another sender that waited in it need wait no more | 15, 48 | 1 | 3 | 432, 84 | pass |
| A sender waits only for a better one | 0, 0 | 5 | 89 | 578, 1,285 | one story of that test fails: the best sender lags for good |

In the last two, a sample that the rule let in did not count as its sender having the target. When it did, the third dropped 12 series newly in 240 stories, and not 1.
The second was also narrowed to samples of the better of the two senders. In 340 stories that saved 5 of 27 and lost none, but 43 series changed sender more often, and 33 less.

**Why they fail.** When the sample comes, a brief series looks like one that goes on. If it does go on, that sample keeps out the next of another sender, and the series changes hands once more.
If it replaces a series that another sender still has, both count. Each of the three saves more series than it loses, but each loses some that are kept today, so none was kept.

**Not tried.** A wait could hold the dropped sample, and store it if the series ends with nothing stored. That needs values, histograms too, in the elections' memory and format, and a replaced series could still count twice.

**Test.** `shard.TestKnownABriefSeriesSurvivesAHandover` and `shard.TestKnownABriefSeriesOfTheBestSenderSurvivesAHandover`, expected to fail.
