# One parser for each kind of value, which refuses what has two readings

## Problem, and how we knew

At `f3fbc21`, `--to s3:/metrics` made a "complete" backup in a local folder, `1,5GiB` was 15 GiB, and two Alertmanagers with a comma were one URL that lost every alert.
`--max-series` refused the `2,000,000` that the manual printed. Counts had three parsers and durations two. Most strings had none.

## Options

| Option | Result |
| --- | --- |
| Libraries as they are | They were the cause. humanize drops every comma, `url.Parse` takes almost any text, and kingpin reads `--shard 010` as 8 |
| Guess what was meant (not tried) | `1,500GiB` and `3.000` each have two readings, a thousand times apart |
| Check the shape, and leave units, URLs and quoting to libraries | Chosen: `base/typed` |

## Choice

A spelling with one reading is taken, and any other is refused with the cause. A few command lines that worked are now refused, and the changelog lists them.
A bare date is midnight in UTC, as Prometheus shows all times. A time of day without a zone is refused, since people mean their own.

## Wrong guesses

A list of URLs cannot be split at commas, because a password may have one. It is split only before a scheme, and a comma that is left in a path is refused.
