# The words of a bad file delay other texts

**Problem.** A rule that moved into a bad file stopped ([RE22](bug-RE22-a-group-moves-to-a-bad-file.md)), and one that moved out of it ran twice ([FT4](bug-FT4-a-rule-leaves-a-file-that-goes-bad.md)). A guess may delay, but only proof may drop.

| Option | Verdict |
| --- | --- |
| Hold back every text that loses a group beside a bad file | Not built. A removal beside unrelated bad rules must take effect, as in 0.3.0 |
| Look for the group's name | Not built. In the case "emptied beside other bad rules", the unrelated file has a group of the same name |
| Look for the rule's name, and hold back only that text | Not built. A second rule that moves between it and a good file would run twice, or not at all |
| Look for the rule's name, and hold back each text that exchanges rules with one that waits | Chosen, as rule 6 of `record/propose.go`. The record agrees with its model on 300 seeds |

A deleted file counts as an empty text, for a merge into a file that goes bad. A bad file that was never good holds it back only as before, by when it came, so that an old bad copy blocks no deletion.

A node keeps 4 bytes for each distinct word of a bad file. The record keeps a hash of the longest word in each rule's name, as 0.3.0 did for alerts.

**Cost.** A bad file that only mentions a name, even an old one, delays that rule's removal and the rest of that text, with a warning.

**What failed.** At first a file that lacked room had words too. It held back the smaller text that would have made room for it, and `TestRuleFilesAreBoundedTogether` failed.

**Not covered.** So such a file has no words, nor has one that cannot be read.
