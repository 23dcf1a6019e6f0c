# Texts that exchange rules change together

**Problem.** When one rollout overtook another, a rule ran twice ([FT3](bug-FT3-one-rename-overtakes-another.md)). That was filed as a case of renames. A wider search showed the cause: the record decided file by file, and so mixed releases.
In 3,000 random stories, in which three releases reach two or three nodes in part, 393 ran a rule twice and 106 left one out.

| Change, each on top of the last | Twice | Left out |
| --- | --- | --- |
| Texts that gain or lose a rule's name come into force together. A node that is out of step waits for a file that it lacks, if that has a rule which it gains | 59 | 0 |
| That file may also be another text at one of the node's own paths | 0 | 0 |
| The same code, in stories where a node may also be down | 0 | 19 |
| **The node follows that file, as if it had given it up,** and runs no text side by side meanwhile | 0 | 0 |

The 19 had waited for a file whose only node then went down, so nobody evaluated it. The last row is also the shortest, since the rules for a path that has gone do the rest.
These are rules 7 and 8 of [`record/propose.go`](../internal/rules/record/propose.go). A proposal is worked out again until it finds nothing more to hold.

**Why only out of step.** Nodes may have files of their own, with the same alert in each. A node whose last proposal was all in force has missed no release, so it heeds no file that it lacks.

**Bad files.** The words of a bad file ([806](806-the-words-of-a-bad-file.md)) cannot tell in two cases: it has none ([RE22](bug-RE22-a-group-moves-to-a-bad-file.md)), or the name is still among them ([FT4](bug-FT4-a-rule-leaves-a-file-that-goes-bad.md)).
The record now notes when each refused content came, and since when each text has waited. In those cases a text waits if the bad file came with it or later.

**What failed.** For FT4, we first held every text that gains a rule which a bad file has in force. A file that had long lacked room then kept out another that had just got some, and `TestRuleFilesAreBoundedTogether` failed.
Linking all texts that gain or lose one name also linked two that only lost it, so a deleted file's alert went on beside a renamed bad one.

**Cost.** Take two nodes whose own files have a rule of the same name and labels. If one gains that rule while it is out of step, its text waits, with a warning, until the other node has that text too or drops the rule.
A move in two steps, into a file that was already refused for its size, still stops the rule. The manual says to add it first.
