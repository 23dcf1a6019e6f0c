# A second reading of the tests that changed after `f34ac67e`

A model that wrote none of the changes read each existing Go test, lab file and file of `test/run` that changed between `f34ac67e` and `5114d727`. No file was removed. It ran no test.

## The faults `rules` and `rules-behind`

**Was the old test wrong?** In part. [640](640-time-rules-without-the-race-detector.md) shows that its deadline timed the race detector: the same commit catches up in 2 s without it, and 0.2.0 fails with it.
P57 allows ten minutes, so the failure broke no promise. But the evidence is one run of each build, and only of `rules`.

**Is the replacement as strict?** For the program that users get, yes. A thorough run now has both faults without the detector, with the old deadline, load and seed, and a skip fails. With the detector every check is still made.

Against it:

- The run with the detector is looser. Its audit comes later by the outage and the wait, about a minute. That is a change of timing after a failure, and only the added run makes up for it.
- The old deadline is now met by a program that is several times as fast. So a slowdown of catching up that CI would have caught by accident now passes. By 640's numbers, catching up may take 13 to 16 s where it takes 2.
- `rules-behind` still fails with the detector on three cores, so it still depends on the cores that CI gives it.
- `rulesBeside` gives the longer time to any fault that calls it, while `timesRules` repeats two by name. Its two other callers, for growth and for hostile rule files, have no wound that stalls writes, so they get no more time today. No test holds that, or that the plan has the added runs.

## The others

| Change | Verdict |
|---|---|
| `ha.TestWithinKnowsEveryFieldOfTheState` counts 12 fields | As strict. `Within` copies the new one, `Fences`. |
| `ingest.TestWorkThatNeedsAllReplicasFailsOnANodeThatHasHeardOfTwo` gives a real selector | The same assertion. A deletion now surveys before its roll call, so an empty look-up no longer gets that far. |
| `shard.TestAPacedSweepMarksOnlyJustBeforeASampleThatWasDue` expects markers 19 to 36 ms earlier | As exact, but of a longer hole: 41 ms. That is the recorded cost of VF3's fix. |
| The known test of RL2 | Its case is now the ordinary `TestManyRemovedGroupsEndOnTime`, with the same numbers. A harder case is the known one. |
| The known test of RS1 | Ordinary now, and stricter: 10 cases, with 10 s to fire in place of a minute. It counts firings that were sent, where it asked whether the alert fires. |
| The known test of RS3 | Ordinary now. Its case is one of four. |
| The known test of RS4 | Ordinary now, with 70 minutes in place of 10. It restarts two nodes, where the old one had a single node. |
| `rules`' `world` can remove a node and hold back news of an outage | As strict. Both are off unless a test sets them. |
| Three more stories, a helper's new parameter, `MayMatch`, `detectsRaces` and a comment | As strict or stricter. |

## Not checked

- New tests, and later commits.
- The fixtures of 0.3.0 in `test/upgrade/testdata`, which were recorded again.
