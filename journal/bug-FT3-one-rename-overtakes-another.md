# FT3: A rule runs twice while one rename overtakes another (fixed)

Found by a model that tested the record of rules, with random rollouts.

**Problem.** A file is renamed from `p` to `q`, and before the last node has that, from `p` to `r`. The node with `q` waits for `p` to go. The node that gets `r` ends `p`, so both `q` and `r` come into force.
Both write the rule's series until the nodes have the same files. In 3,000 random rollouts that a later one overtook, 163 ran a rule twice, and one left a rule out. All ended with the right files.

| What was tried | Result |
| --- | --- |
| A path that has waited also gives way to a newer file with one of its groups or rules | It mends this case. But a renamed file then waits for good beside an unrelated new file whose group has the same name, so an edit never takes effect (`TestANewFileWaitsForNoNamesakeThatIsInForce`) |

**What remained,** until [entry 807](807-texts-that-exchange-rules-change-together.md). The record would have to know that `q` and `r` both replace `p`. `TestARuleRunsOnceThoughOneRenameOvertakesAnother` shows it.
