# Run rules from one replicated record, and let files only propose

## Problem, and how we knew

Fanout makes up for evaluations that it has missed, so it must know which rules were in force then. Each node knew only its own files, since its own start.
It guessed the rest from five kinds of hidden series, and from the words in files that it could not parse. Eight ids stayed open, each after a failed fix: RS4, WR3, RQ5, RQ7, RN2, RL2, VF4 and K63.
Their nine tests were expected to fail. A model that reviewed the open bugs found the common cause.

## Options

| Option | Result |
| --- | --- |
| Go on guessing | The nine tests fail |
| Each node keeps its last good text on disk | Tried for 0.3.0. A node that returned [brought old rules back](bug-GX1-old-rules-come-back-from-disk.md) |
| Keep every version's text, and evaluate each time by its own | Not built. It parses a large file twice, and pages for alerts that were deleted during an outage |
| **Keep the text in force, and stamps for each group and rule** | The nine tests pass |

## Choice

[`record/propose.go`](../internal/rules/record/propose.go) has the five rules, and `model_test.go` a plain version of the first four that keeps every epoch.

- **Query nodes decide, and stores only compare and swap.** So the rules can change without a cluster version. A commit of over 1 MiB is staged in parts.
- **Each node's proposal is in the record,** and not in its hello. Otherwise two nodes that cannot hear each other would replace each other's text every second. It also shows that a returning node's text is old.
- **A node asks for the record before each evaluation,** once for all groups that are due together. So a moved rule leaves one group and joins the other at the same evaluation, and no group keeps rules for another.
- **A node evaluates only the files that it follows.** Nodes without rule files often have no Alertmanager either.
- **Two texts at one path that share no group both run,** as in 0.3.0.
- **A removed group waits in the record,** not in a node's memory.

Under cluster version 3 each node runs the same code on a record of its own, in memory. Of the five kinds of series it writes only the definitions, which carry alerts over a restart.
`go test ./internal/rules -v3` shows what is weaker there. Each test that fails has a change by a restart, an uneven rollout or a bad file.

## Cost

One call to the first shard's leader in each second in which a group is due, beside two a second for each node. A cluster without rules asks once.
An edit on one node of several does nothing until the others have it. A node that starts with a change waits up to 5 s to hear a node that has the old text.
A new group no longer reaches back 15 s. A text that drops a group is believed, even if a bad file comes with it.

With 25,000 alerts in one file, three stores and two query nodes on four cores of a busy machine, one run each:

| | 0.3.0 | With the record and [741](741-keep-rules-as-text.md) |
| --- | --- | --- |
| From `fanout up` to the first result | 8.5 s | 10.9 s |
| From an edit of one rule to its result | 9.1 s | 9.8 s |
| A query node's most anonymous memory | 596 MiB | 472 MiB |

## What failed

- A group that waited for the record at its start took that for an outage, and recalled its alerts from one replica. It so adopted the alerts of a rule that had lost a label. Such a wait is now silent for 10 s.
- A rule that was put back into a running group read its old state. Alertmanager then heard of ends that Prometheus's manager does not send, in 2 of 11 stories.
- A commit was stamped just before a whole second, and arrived just after. Both editions recorded for that second, in 1 of 8 stories. Commits now avoid the 300 ms around it.
- A hash in the group's mark stood in for the definitions at first. The folders of 0.2.0 lack it, so a pending alert lost the time of the upgrade.
- A node stopped within an evaluation, and the next repeated it after an edit. A rule's old and new series then had a sample at one time. The new rules now leave such an evaluation out.
- A node that was down during a file's rename came back and put the old name in force beside the new. It now waits while a live node has the new.
- A group that was taken over just before `--finish` found its rules newer in the cluster's record than in its node's. A pending alert lost a second, in 5 of 60 stories.
- Keeping every deleted file while a new one waits also kept one that had been renamed beside it. The texts' hashes now tell.

## Wrong guesses

We expected to need the bad file's words for a rename with a typo. It is enough that one path went as the other came.
