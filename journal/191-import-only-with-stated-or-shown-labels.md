# Import a Prometheus's blocks only if its labels are stated, or the cluster shows them

[267](267-keep-a-forgotten-label-from-spoiling-later-imports.md) adds to this.

## Problem, and how we knew

The import refused a snapshot only on proof that a label was missing: the cluster had the same `scrape_duration_seconds` samples under other labels. There is no such proof if the snapshot
predates remote write, is the standby's, or the sender relabels. `TestAForgottenLabelImportsNothing` has seven such snapshots. An import cannot be undone.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Look for more kinds of proof | Relabelling can remove any of them |
| Always demand `--label` or a word that there is none | No guess is left, but it breaks the command of 0.1.0 for every server without external labels |
| Read `external_labels` from the server's configuration | `--from` already gets them from a running server. A file has them as `${VARIABLES}` of another machine, and it can be forgotten just as well |
| Go on only with a statement, or with evidence that nothing is missing | The commands of 0.1.0's manual work where they were right, unless a sender without external labels relabels what is compared |

## Choice

[The manual](../docs/moving-in.md#external-labels) has the table. `--label` counts as a statement, unless the cluster has the same series with still more labels. `--exact-labels` is always believed.
The verdict is kept in the state file, or an interrupted import into an empty cluster would take its own series for another server's.

Three mistakes still pass, since the cluster looks just as it would without them: a label forgotten while the cluster has none of the server's metrics, a wrong value with no scrape in common,
and a second unlabelled server that has the first one's targets and only earlier samples.

## What failed

At first only an empty cluster counted as harmless. An old bug's script then failed: it imports two of promtool's blocks in turn, each with a metric of its own, as 0.1.0 allowed.
Blocks that share no metric with the cluster can neither join its series nor count twice, so they now pass too.
