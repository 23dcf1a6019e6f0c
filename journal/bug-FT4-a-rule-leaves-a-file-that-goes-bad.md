# FT4: A rule runs twice after it has left a file that went bad (open)

Found by a model that tested the record of rules, with random rollouts.

**Problem.** One change moves a rule to another file, and spoils the file that it leaves. The bad file's last good text stays in force, and the other file loads. Both write the rule's series until the bad file is mended.
Prometheus refuses the whole reload instead.

| What was tried | Result |
| --- | --- |
| A bad file's text counts as given up, so that a new file with one of its groups or rules waits | It mends a move to a new file, but not one to a file that exists. And a file that has been bad for weeks would hold back each new file with a group of the same name, so it was not kept |

**What remains.** A bad file does not say which of its rules were meant to go, as in [RE22](bug-RE22-a-group-moves-to-a-bad-file.md). `TestKnownARuleRunsOnceAfterItLeavesAFileThatGoesBad` shows it.
