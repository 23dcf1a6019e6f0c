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

A changed series is still two series, before and after remote write began. The import knows only the rules that are in force when it runs.
