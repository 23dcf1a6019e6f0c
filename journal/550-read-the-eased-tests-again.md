# Read the eased tests again, and undo ten fixes

**Problem.** A list of 0.2.0's failures named tests that pass by a seed, a wider limit or extra cores (T3 to T27), and suspicions that were never traced (U1 to U12). Ten later fixes had tests that nobody had seen fail.

**Method.** A model that wrote none of those tests read each change, and ran the old text, fresh seeds, or the product without the fix. It had three cores of a busy machine.
Each fault ran once, with seed 630001 and CI's load, and without the race detector. Numbers in brackets are entries of this journal.

**Result.** No loss or wrong answer showed. One test passes only by its seeds (T10), one still excuses a break of P40 (T17), and two tests covered half of their fix (RE3, RD8).

## Tests that were eased

| Id | Test | What was done | Verdict |
| --- | --- | --- | --- |
| T3 | `TestAMildSurgeLeavesGoodputAtTheCapacity` | Its seed gives 90%. Of 12 fresh ones, 8 are under 85%, the worst at 65% | **Hides B20,** which has a known test. That is worse than the 4 of 12 on record. No overload has shared rows |
| T4 | `TestSimulationOfSplits` | 200 seeds from 630000 pass | K11 is mended, with a scripted test. These seeds are too few for a failure of 1 in 1,000 |
| T5 | `TestOperatorsLoseNothing` | 300 seeds from 630000 pass, and so do 8000008, 8000062 and 9000038 | Not eased. A change of timing changes a seed's story, so those three prove nothing: H19 is open |
| T6 | Unrelated HA senders may get 202 at first | Read `TestAnUnrelatedSendersBacklogIsStoredBesideALargeTarget` | Justified: it now demands that all 40 samples are stored. The other test was not checked |
| T7 | `TestAQueryThatIsAskedAgainGetsPastAnOverload` | The old text fails: 49 of 70 repeated queries are refused | **Looser.** The old test was not wrong: the product gave that up (206). B19 is the nearest open bug |
| T7 | `TestLightReadsGiveWayOnlyToHeavyOnesWhoseRefusalsTheyDelay` | Read | It holds today's rule both ways. The old text was not checked |
| T8 | `TestHAGroupsAreListed` | With fresh samples it passes, in 42 s | Hides nothing. The old samples stay, to spare CI the hold that the manual states. `TestDashboardAndAlerts` was not run so |
| T9 | `checkKept` | Read | Justified: one of the two copies must have every committed entry |
| T9 | `TestRecoverWaitsForAStoreThatSeemsToHaveNoPart` | Read | Strict again, since the fix of K5 |
| T10 | `TestAFullMachineShedsWhatTheOthersHaveRoomFor` | Of 20 seeds from 6300, 3 miss the p99 of 1 s (up to 2.2 s), 5 the p50 of 120 ms, and 6 the 6% of extra calls. Seed 6 has a p99 of 1.2 s | **Passes by its seeds:** [T10](bug-T10-reads-beside-a-full-machine-are-slow.md) is open. The means hold. The cause was not traced. It is not flaky: its own seeds gave the same figures six times |
| T11 | Fault `growth` | Read, and not run | Justified: the pairs are watched for longer, and no limit changed. It still has no race detector |
| T12 | Fault `hogged-connections` | Holds on three shared cores, and is whole within 2.2 s | The race detector seems to be what needs 8. Two cores were not checked |
| T13 | Fault `series-burst` | Not checked | It still gets 14 cores |
| T14 | Fault `rules` | Not checked | It still gets 9 cores |
| T15 | Fault `three-down` | Holds. The slowest of 3,131 refusals took 289 ms | Not eased. K18 stays open |
| T16 | Fault `cut-link` | Holds. The mend's test fails without it | The mend is sound: it repeats a call that changes nothing, within the same deadline |
| T17 | Fault `restart-ahead` | Holds, but excuses samples up to 3 h 10 min ahead, for the rest of the run | **Hides a break of P40,** which is part of H9: a shard's clock never goes back. The runbook says so, and P40 does not |
| T18 | The tiny build in two floods | Read (178), and not run | Justified: its slices are 50 times shorter than any release's |
| T19 | The tests that weigh requests | Not checked | Still not traced |
| T20 | The checker's subquery | Read | The old test was wrong: half a million steps are no ordinary read |
| T21 | `TestAlertsWaitForTheSendersAfterACorrectionAndAnOutage` | With the old input, `Gone` fires twice | The old test was wrong: 100 s of samples never came, so that alert is true |
| T21 | The tenants' `absent` | Read (323) | Stricter: the case had been skipped |
| T22 | `cb58fff6`, shorter keys | The old keys pass 20 times with the race detector | **Put back** |
| T22 | `21117830`, a range for a count | The old text fails, with 2,049 for 2,001 | The old test was wrong: these are candidates, and a merged block has times only by page |
| T22 | `0d10e1a6`, slower replicas | The old input fails, by one change of leader | Justified: a replica that is twice as fast may take the lead |
| T22 | `6ab8be64`, conflicts of marks | The old text passes 10 times | Not put back: it depends on which node starts first. Every public series is still held to one value |
| T22 | `f219f54e`, `fab1811f`, `0414e685` | Read the first two | The first is stricter, and the second allows the same excess. The third was not checked again (345) |
| T23 | `TestEveryTargetKeepsThePromise` | 10,000 seeds from 630000 pass | Not fitted to its seeds |
| T24 | The rules' stories | 24 seeds from 630000 pass in each of three tests | Nothing found. A seed still does not fix the interleaving |
| T24 | `TestSimulation` | 300 seeds from 630000 pass | Too few for a bug of 1 in 20,000 |
| T25 | CI as a whole | Not checked | |
| T26 | What CI leaves out | Not checked | |
| T27 | Skips | `test/suite` is as in 0.2.0. Three skips are new | Two are known tests that need a flag, and one needs amd64 |

## The overload simulation's cluster version

It now runs only at the newest version. At version 2, 14 of 16 tests pass; the three longest and the known ones were not run so. The two that fail test the fixes of B15 and K58, which begin at version 3.
Those are the only branches on the version in `internal/query/overload.go`, and each just leaves a call out. So CI gets no second run.

## Fixes that were undone

| Bug | What was undone | Its test |
| --- | --- | --- |
| RE3 | The router's watch for pending orders | **Passed,** since it started the watch itself, on a made-up report. It now goes through the real feed, and fails without the watch or without the store's report. It does not cover the line in `cmd/fanout` that joins them |
| RD8 | The rules' wait | Fails |
| RD8 | The feed's record of a dispute | **No test of the feed failed,** and the rules' test makes that record up. The new `TestLateWritesDisputeTheClocksUntilATimelyOneComes` fails |
| RE5 | The second id; going by a version that cannot be recorded; the wait for the version | All three fail. The last fails only by the text of its 503, since paused stores take no write either way |
| UQ2, UQ4, O6b, UP6, GW6 | Asking followers; the listing; asking the translation; the former id; asking peers | Each fails |
| OU7 | The digests; the thinning | Both fail |
| SG1 | The release's `exp` on amd64 | Fails, but before it compares bytes: the store without FMA never rejoins, presumably since the fix of OP14 refuses it |

## Suspicions

| Id | Seen | Verdict |
| --- | --- | --- |
| U1 | 3,987 writes got 400 among power cuts (332) | Read. Likely the probes, since the run without them had none. Not confirmed |
| U2 | One step differed after a cold overload (166) | Read. That comparison calls right answers wrong when a sender lags, and one did. A test has the exact check. The large run was not repeated |
| U3 | An OTLP request passed the memory limit | [Not seen in 300 more tries](bug-U3-an-otlp-request-passed-the-memory-limit.md), and not checked again |
| U4 | A query node was lost (175) | Read. In a later run of that load the kernel killed both, as the data filled the machine's memory. Likely the same, and not confirmed |
| U5 to U8 | Slow senders, writes and reads at full size | Not checked: they need large machines |
| U9, U10 | Mends that rest on a likely cause, and unmeasured hazards | Not checked |
| U11 | The order of a flush's syncs | **Holds;** see below. The rest of U11 was not checked |
| U12 | Other platforms and programs | Not checked |

### The order of a flush's syncs

Three stores of the tiny build ran under `strace` for 30 s of the witness's traffic, and put 301 manifests in place. Each manifest, and each of the 3,620 names read from them, had been synced before the rename, and so had its folder.
None of 399 old files was removed before the folder's next sync. The trace cut 59 manifests short, so their last names were not checked. With the syncs of blocks or of folders left out of the trace, the check fails.

A first check was wrong: it took every new file for part of the next manifest, though files may be written beside it. In that run the judge found writes of up to 8.2 s and reads that broke the rule *available*, and nothing lost or wrong.
It shared its three cores with the tracer and a second cluster, and was not repeated on quiet ones.
