# Leave out the time of a relabelled series

## Problem, and how we knew

Live writes are relabelled and backfills are not. So an import that overlaps remote write stored each changed series twice: [UX2](bug-UX2-an-import-doubles-relabelled-series.md).

## Options

Only the last was built. The others were judged by reading.

| Option | |
| --- | --- |
| Apply the rules in the importer | History would join the live series. But today's rules may merge series that differed a year ago, and an import in parts cannot see that before it sends. It also changes what an import without any overlap stores |
| Refuse the overlap | The manual's own order of steps would fail, and the operator would have to find the time at which remote write began, for each sender |
| **Leave a series out while a query sees its relabelled form** | Nothing is merged, and nothing counts twice |

## Choice

A sample is left out if the relabelled form has one in the 5 minutes before it that is no stale marker. A stale marker ends the series where that form begins.
If the source itself has a series with the relabelled form's labels, the rules would merge the two. Its time then does not count, so both are stored.

Testers broke this in four ways, which added three rules:

- The source is read for all series that would get the same live labels. While two of them are scraped, a live sample stands for the first that has its time and value, and else for neither ([YH4](bug-YH4-an-import-drops-a-refused-rival.md)). Comparing values alone would double an HA twin's series, and miss rivals with equal values.
- A marker is sent with the sample that it follows, even beyond the import's end, and is no conflict in a later run ([YH1, YH3](bug-YH1-YH3-an-imports-own-markers.md)).
- What follows a live form's recent sample is left to its sender ([YH7](bug-YH7-an-import-overtakes-a-relabelled-sender.md)).

A changed series is still two series, before and after remote write began. The import knows only the rules that are in force when it runs.
