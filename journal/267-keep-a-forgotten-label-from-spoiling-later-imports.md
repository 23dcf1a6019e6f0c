# Keep a forgotten label from spoiling later imports

This adds to [191](191-import-only-with-stated-or-shown-labels.md).

## Problem, and how we knew

A Prometheus's blocks do not record its external labels, and an empty cluster cannot show them. So the first import of a server that has such labels looks exactly like that of a server that has none.
That import loses and merges nothing. We asked what can follow it, and ran these after an unlabelled hour of 240 samples a series:

| Next import | Before |
| --- | --- |
| Another server with the same targets, no label, and a history that begins earlier and ends later | It stopped where the two alternate, but had by then put 5,800 samples into the first server's series |
| A newer snapshot of the first server, now with `--label` | Success, with that hour stored twice |
| Its Thanos sidecar's blocks | The same |
| The running server, by `--from` | The same |

The check looked only at the last hour of a Prometheus's own blocks. The last three are just what somebody does who has noticed the missing label.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Demand `--label` or `--exact-labels` in an empty cluster | Breaks 0.1.0's command for every server without external labels |
| Record in the cluster that an import's labels were not borne out | It would not say whether a later source is the same server, and earlier imports have no record |
| Compare every source's whole history before anything is sent | A bucket would be downloaded twice |
| **Compare the whole history only where names alone spoke for the import. Otherwise check each day just before it is sent** | A stop can follow earlier days, but those are right |

## Choice

The daily check lists the namesakes of 16 series of `scrape_duration_seconds` for each block, and reads samples only of those that have fewer labels. Usually there are none. A server is asked for that metric once more each day.
A source without the metric is not checked: two servers' `up` can be equal at equal times, so no other series proves anything.

The first import now warns that its series get no external labels. [The manual](../docs/moving-in.md#external-labels) lists the mistakes that no program can see.
