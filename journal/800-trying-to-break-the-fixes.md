# Trying to break the fixes of rules, deletions and costs

A model that wrote none of these fixes used them on real clusters of 3 to 6 stores and 1 to 3 query nodes, built from `0267b320`. Up to twelve ran at once on three cores, each story once.
Rules ran every second and recorded the time, so that each missing or doubled result showed.

## What broke

The record's model repeats the rules of `propose.go`, so it cannot find a flaw in them. A new test asks only that each rule runs once at every step of a random rollout.

| Id | Trigger | Of 6,000 rollouts | Outcome |
| --- | --- | --- | --- |
| FT1 | A rule's file, group and expression change together | 179 | Fixed. A new file now also waits for a rule with the same name and labels |
| FT2 | A file is merged into another, and the last node with the old files dies and returns | 168, once FT1 was fixed | Fixed. A node keeps a deleted file while a changed one with its rules waits, so both change in one commit |
| [FT3](bug-FT3-one-rename-overtakes-another.md), [FT4](bug-FT4-a-rule-leaves-a-file-that-goes-bad.md) | Three versions of the files at once, or a file that goes bad as a rule leaves it | | Open |

On real clusters FT1 and FT2 both made one series read 1, 2, 1, 2. With the fix it changes once at most. The price is that a new or deleted file waits for the end of a rollout in more cases.
The model was changed to match both fixes.

A renamed group, or a moved recording rule, does not make up what it owed in its old place. A rename during a stop of 13 s left a hole of 14 results. In 4 of 7 random real rollouts, a rule that moved as a node was stopped or paused lacked 1 to 5.
That is by design, and `TestAReaderLeavesOutWhatARenamedGroupDoesNotMakeUpFor` depends on it. The docs said so only of version 3, and now say it of both.

## What held

| Fix | Tried with |
| --- | --- |
| The record of rules | An uneven rollout and its rollback, an outdated node alone, a bad file with restarts and an emptied node, renames, moves, a node removed with its file, edits while all were stopped or without a quorum, one query node, a split, restores, switching tenants on, and the upgrade from 0.3.0 |
| Tombstones | Resending after kills of all nodes, a split, an emptied store, a restore and the upgrade. 240,000 deleted series in three shards. OTLP with histograms. Twelve deletions beside a live sender, and deletions of what rules record |
| Exemplars and metadata | The same faults, with two tenants. Killing the node that took them, and one tenant flooding a small ring. Families with suffixes, or with only old samples, kept their metadata |
| Abandoned queries | Timeouts and hang-ups through each node, cancelling on either, and killing or pausing a node. Each was listed, held its tenant's place and freed it. `status/costs` showed 11 s of the stores' 13 for one that ran to its timeout |
| `status/tsdb`, and remote read for series | Four windows, with deleted series, an HA pair and a split. Both forms of the reply had the right series |
| Slow rules | Twelve groups at 4m30s, 4m50s and 5m, three of them aligned. None was missing in 12 minutes of polls, one a second |
| Names at Mimir's OTLP path | New, restarted, restored and upgraded clusters, and a backup of 0.3.0 |

The eight reproductions of these bugs show none of them.

## Not tried

Heavy load, cuts of the network, wrong clocks, the record's limit of size, hiding after a partial restore, the warning of `status/tsdb`, and the way back to 0.3.0. FT3 and FT4 were shown only on the record's own code.

## Wrong guess

We expected the faults to find something. They found nothing, and all four bugs came from changes of several kinds at once.
