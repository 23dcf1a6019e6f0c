# RR2: A rule stopped or ran twice after bad releases in a row (partly fixed)

- **Found by** a model that reviewed the record of rules, with random stories of up to four releases. Each has every rule once, and about half have a bad file.
- **Causes.** A new file that had waited, and then went bad, put its last good text in force beside another release's files.
  And a deleted file did not wait for a bad one that had never been good, if that had come earlier, although it changed with the deletion.
- **Fix.** That text now goes on waiting, and a change of a bad file counts like its coming.

| Stories, of 3,000, in which a rule stopped or ran twice | Before [807](807-texts-that-exchange-rules-change-together.md) | With it | Now |
| --- | --- | --- | --- |
| A file has a typo | 280 | 16 | 1 |
| A file cannot be read | 1,278 | 17 | 1 |
| A file has a typo, and rollouts overtake each other | 422 | 23 | 5 |

- **What remains.** Three bad releases in a row, and a bad one that overtakes another. In the shortest story, a rule moves to a new file on one node, and on to a bad one on both.
  The other node has never had the file in between, so it takes that one's end for later than the bad file's coming. All ends once the nodes have the same good files.
- **Tests.** `TestARuleRunsOnceThroughTwoBadReleases`, and for the rest `TestKnownARuleRunsOnceThoughABadReleaseOvertakesAnother`.
