# A second reading of the tests that the fixes changed

A model that had written none of these changes read them.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestARestartBesideAVerySlowDiskKeepsTheLeader` | Long logs and six seeds, with the same limit | The old one passed by its seed: 16 of 240 fresh seeds reach its 10 s, before the fixes and after. The case with a log of 16 KiB is no longer tested there |
| `TestARecoveryPrevailsOverAnEarlierOneThatItDoesNotKnowOf` | It reboots a store to get a shard without a leader | The old one relied on XK3. The checks are the same |
| `TestASlightlyLateSenderDoesNotProlongTheLeastWait` | An outage of 9 s, and not 12 | The old one relied on XA3. As strict |
| `TestImportResumesAndSkipsNothing` | It stops at a series, and not at the twentieth request to arrive | The old one depended on their order. As strict |
| `TestAnEvenLeaderIsReadAlone` | The time that needs the whole rule may be 400 s, and not 240 | **Looser.** It bounds work, not answers, and this is what XT4's fix costs |
| `TestStoredSamplesOfRelabelledSeriesNeverOverlap` | Each sample is judged as it is stored | **Looser,** since a late sample may now run up to its successor. The reader's check that origins never alternate was then added |

`TestAStandInGoesWithTheSeriesThatItStandsFor` and `TestMimirsCardinalityAPI` had asserted the wrong results of SE8 and XO13, and now assert the right ones.
