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

- **What that left.** Three bad releases in a row, and a bad one that overtakes another. In the shortest story, a rule moves to a new file on one node, and on to a bad one on both.
  The other node has never had the file in between, so it takes that one's end for later than the bad file's coming. All ends once the nodes have the same good files.
- **Tests.** `TestARuleRunsOnceThroughTwoBadReleases`.

## A second attempt

The random stories are now a test, `TestEachRuleRunsOnceWhileBadReleasesOvertakeEachOther`. Each failure was a moment that was dated too late. The changes are in the order in which they were made.

| Change | Stories with typos in which a rule stopped or ran twice |
| --- | --- |
| None | 10 of 10,000 |
| A file that a node has missed ends when the node fell out of step, and not when it notices. That mends the shortest story | 10 of 10,000 |
| A node with a bad file counts as out of step | 2 of 10,000 |
| A path that was waiting goes when it began to wait. A text that was never in force explains no rename | 1 of 40,000 |
| A bad file that is renamed keeps the date at which it went bad | 0 of 100,000 |

With a third of the bad files unreadable, 71 of 20,000 failed. A file that has a text in force and no words now holds back every move, whatever its age, which leaves 1 of 20,000.
At first that went for a file that lacks memory too, which then held back the very change that would make room (`TestRuleFilesAreBoundedTogether`).

- **Cost.** Until an unreadable file is mended, no rule of its tenant is deleted, as in Prometheus. And [RR1](bug-RR1-a-nodes-own-rule-file-waits-for-ever.md)'s wait can also begin on a node that has a bad file.
- **What remains.** A new file that has never been readable, and that takes in more rules in a later release. On the disk that is the same as junk beside a deletion, which must take effect.
  See `TestKnownARuleRunsOnceAfterItMovesIntoANewFileThatStaysUnreadable`.
