# FT4: A rule runs twice after it has left a file that went bad (fixed)

Found by a model that tested the record of rules, with random rollouts.

**Problem.** One change moves a rule to another file, and spoils the file that it leaves. The bad file's last good text stays in force, and the other file loads. Both write the rule's series until the bad file is mended.
Prometheus refuses the whole reload instead.

| What was tried | Result |
| --- | --- |
| A bad file's text counts as given up, so that a new file with one of its groups or rules waits | It mends a move to a new file, but not one to a file that exists. And a file that has been bad for weeks would hold back each new file with a group of the same name, so it was not kept |
| A text waits if it gains a rule that a bad file has in force, and no longer names | Kept; see [entry 806](806-the-words-of-a-bad-file.md). `TestARuleRunsOnceAfterItMovesToOrFromABadFile` has moves to a new file and to an old one |

**What remained,** until [entry 807](807-texts-that-exchange-rules-change-together.md). If the bad file still has the name, as in another rule's expression, a move cannot be told from a copy. `TestARuleRunsOnceAfterItLeavesABadFileThatStillNamesIt` shows it.
