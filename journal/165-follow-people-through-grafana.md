# Follow people through Grafana

## Problem, and how we knew

`week` and `day` draw from a fixed catalog, and 95% of `week` has been asked before. On `slice` at `f3fbc21`, `week` has a p99 of 34 to 42 ms.
That says little about people who zoom and change variables. We needed a measure of them before making anything faster.

## Options

| Option | What it gives | Tried |
| --- | --- | --- |
| Raise the share of new queries in `week` | New texts, but none is related to an earlier one, so reusing steps or finer partials could never show a gain | no |
| Replay public dashboards | Real shapes, but their metrics are not in the fleet, and their text is not ours | surveyed only |
| Simulate people on pages drawn from the survey's shares | Related views, with Grafana's steps and windows | **chosen** |

The survey counted 8,425 queries in 357 dashboard files, from the three repositories that [workload.md](../docs/internals/workload.md) names.
Beside the shares on that page: 41% use `$__rate_interval` and 6% a fixed window; 5% use `irate`, 7% `increase`, 4% an offset and 4% a subquery.
The median page sends 16 queries and has three variables. 7% of pages repeat a row or a panel.

## Choice

Each person has a view, and changes it after a random stay. The schedule is drawn before the run, so the loop stays open.
That costs some realism: nobody waits for a slow page, or reloads it. A page's menus and panels leave together, so the report adds their times.

Two things are heavier than the survey, on purpose. Pages open on the ranges of `day`, of which 15% are a week, though 81% of public pages are saved with
30 minutes or an hour. About 4% of queries use `$__range`, against 0.7%. A log of real requests would reopen these, and the shares of the changes.

## What failed

| Version | After a change | Regular expression | No aggregation | Drawing and parsing 3 minutes on `full` |
| --- | --- | --- | --- | --- |
| Each page is single-valued by chance; menus are worked out at each change | 20 to 23% | 67 to 90% | 38 to 46% | 10 to 14 s |
| Every fifth page in order of popularity is; menus are remembered; stays and lines retuned | 19 to 22% | 79 to 87% | 33 to 41% | 4 to 7 s |

Each row is four seeds on `slice` and four on `full`, on a busy machine. With Zipf popularity, a few pages decide a run's shares, so rare traits must take turns.
For the same reason the order of the jobs' popularity is fixed, with the median job first.

## Wrong guesses

- We expected the commonest subquery to be a maximum of a rate. It is `increase` over a plain selector, with `$__interval` as its range and a negative offset.
- We expected menus to look up `up`. Only 6% do.
- We expected a week's step to be 10 to 20 minutes. A full-width panel on 1,920 pixels gets 5 minutes, and six hours at half width get 20 s, which is no multiple of the scrape interval.
