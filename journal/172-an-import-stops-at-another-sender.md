# An import stops where it meets another sender

This changes a part of [156](156-merge-replicas-in-the-importer.md).

## Problem, and how we knew

Blocks from promtool were imported in separate runs. Every run reported success.

| After 80 samples of a series, a run with | Result |
| --- | --- |
| The other Prometheus of a pair, with no replica label | 160 samples |
| Another tenant, with other values at the same times | All dropped without a word, since the count of conflicts was never added up |
| Another tenant, 5 s apart and 20 scrapes longer | 80 dropped as "not needed", and 20 appended to the first tenant's series |
| Another tenant, with other series | Stored, with nothing to tell them from the first tenant's |

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Always fill only holes | Right for a pair. It drops another server's samples, and splices the rest |
| Tell a replica by its values | Two servers' `up` are equal, and two replicas' gauges are not |
| Stop at any stored sample that the source lacks | Refuses the usual case, where live writes continue a snapshot |
| Stop where samples conflict or alternate, unless a replica label or `--overlap` says what they are | Chosen |

Tenants need no series in common to be mixed, so they need a record, and the state file is lost with a change of folder. The cluster's setting for its tenant would let a folder's name turn live senders away.
A series of stale markers needs no new format, is in backups, and changes no query's result. It does show in the lists of series and labels.

## Costs

An import from Mimir needs `--overlap=fill` if Mimir and Fanout elected different replicas, or both ran the same rules. The comparison is made series by series, so a stop can follow some writes.
Two plain Prometheus servers that share no series at any time are not noticed. Nor are two tenants whose imports start at the same moment.

## Wrong guesses

Filling holes looked harmless for a sender's own history. But a series' only sample has no interval, so it gave way to live samples up to five minutes later.
