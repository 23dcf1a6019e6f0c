# Recognise a snapshot's server by its scrape durations

This adds to [172](172-an-import-stops-at-another-sender.md).

## Problem, and how we knew

A Prometheus with the external label `cluster="home"` wrote to a cluster, and its data folder was then imported without `--label`. The import reported success, and stored 6,121 samples in series without that label.
They do not join the live series, every sum counts twice where the two overlap, and nothing can be deleted. The comparison of overlaps saw nothing, since it looks only at series with equal labels.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Always demand `--label` for Prometheus's own blocks | Many servers have no external labels, and a mistyped value would pass |
| Look for equal samples under more labels while each series is copied | Days go oldest first and the overlap is in the last, so all history would be stored by then. Two servers' `up` are equal too |
| Before anything is sent, look up 16 series of `scrape_duration_seconds` in each block of the last hour | Chosen. A duration in nanoseconds at a time in milliseconds belongs to one server |

## Costs

It takes up to 16 small reads for each such block. It notices nothing if the snapshot is older than the first live write, if the server was an HA standby for all of that hour, or if remote write drops that metric or changes its own labels.

## Wrong guesses

A running Prometheus was taken to hold a lock file. Debian's has none by default, and its folder was imported while it ran. The importer now also lists the WAL again after it has copied it.
