# Keep rules as text, and reserve each parse

## Problem, and how we knew

[RG6](bug-RG6-a-long-stress-passes-the-memory-limit.md): groups with very large regular expressions or annotations took query nodes past their memory limit. Four things were not reserved.
Reserving two of them had not helped, since the largest was the trees of a file that is being parsed, and those could not be reserved beside the old text's.

## Choice

| What | Now |
| --- | --- |
| The trees of a file that is being parsed | Each is dropped before the next is made. A rule keeps its printed query, and its matchers uncompiled |
| The plan of a rule's query | It is reserved, at the size that its tree was measured to have. Plans of over 64 KiB wait their turn for an eighth of the pool |
| An alert's last annotations | They are reserved while the next are made. Without room, the alert keeps them |
| A removed group's rules and alerts | They go at once, since [the record](740-run-rules-from-one-record.md) ends its series |

Trees still count toward the room for all rules, though the pool no longer holds them. Otherwise one file could have a hundred times as many costly expressions, and each evaluation compiles them all.

**Measured.** Three clients posted and deleted groups of large regular expressions and of 900 KB annotations for 100 s, beside four that asked heavy range queries. The two query nodes had 256 MiB. In one run each, 0.3.0's reached 242 and 261 MiB, and these 215 and 241. The 22 minutes that first showed it were not run again.

**Cost.** Finding which groups read which compiles the matchers on labels that some rule sets, one selector at a time.

**Test.** `rules.TestAnEvaluationReservesItsPlanAndItsLastAnnotations`.
