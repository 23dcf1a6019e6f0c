# A second reading of the changed tests

A model that wrote none of them read each Go test, harness and lab file that lost or changed a line between `624db6d4` and `d033de56`. It ran no test.

| Change | Verdict |
|---|---|
| `e2e.TestFullDisksRefuseWritesAndLoseNothing` also takes "cannot reach new-" | Looser only amid `retired`, where the refusal need not name the full disk. |
| 15 calls of `skipAmid`, and `len(c.Shards)` for 3 | As strict in a plain run. |
| `query.TestAnOwnersRefusalIsPassedOnUnlessThisNodeHasRoom` | "No links are slow" now expects an answer, by AV4's second fix. A new case holds the refusal. |
| K16's seed left `TestKnownReadsAreOnTimeOnBusyCores` | Less coverage: no test names the seed now. A unit test holds the fix. |
| UP1's test | Replaced. It now applies the leader's preface, which is the fix, and a test of whole stores is added. |
| BS3's case "after a minute" | Now an ordinary test in `size_test.go`, with less time. |
| The known tests of K33, K52, K59, K60, K61, NF6 and RN2 | Split into an ordinary test and a narrower known one. K52's old case, a target that has only just stopped, was not matched to a new one for certain. |
| The known tests of H19, NF4, AM2, AV4, RU14, LF1, LF2 and LF3 | Ordinary now, and they assert as much. K63's successor was seen only by name. |
| K37's known test runs for a minute longer | The same assertion. The reason was not found. |
| The rest | As strict or stricter: helpers, signatures, more cases and more seeds. |

## Not checked

- Later commits, and files that only gained lines.
- Why the scripts of H17 and I4 break, and whether those bugs are still gone.
- Whether the rest of K4 still shows. No test was added for it.
