# TN4: a tenant far under its limit got 400 for new series

**Found by** a model that tested tenants.

**Showed.** With a limit of 1,000, 600 series were active and 600 had ended 20 minutes ago. A request had ten timely new series, and one that was 17 minutes late. All eleven were refused.

**Cause.** One count, from the request's oldest new sample until now, judged all its series. That added up series which never lived together.

**Fix.** Each series is judged by itself. All need room now, since a stored series may always go on. A late one also needs room round its own time: if one count of that time is too high, the fullest window of `--series-idle-after` in it decides.
A request's late series shared that verdict, until [DX2](bug-DX2-one-requests-series-count-together.md) replaced this search.

**Test.** `e2e.TestSeriesCountAgainstALimitOnlyWhileTheyLiveTogether`.

**Cost.** Late new series of a limited tenant take two counts where they took one. Near the limit they take five, and up to 34 if they began hours apart.
