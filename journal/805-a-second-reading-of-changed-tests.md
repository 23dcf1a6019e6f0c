# A second reading of the promises and tests that changed since 0.3.0

## Problem

The new rule for HA groups, the record of rules and the fixes of known losses changed many tests and promises. Each author judged its own changes.
So a model that wrote none of them read the difference from `89f18cae`, and compared the names of all tests before and after.
A verdict is from reading, unless it says what was run.

## Promises

| Change | Verdict |
| --- | --- |
| P9, P14, P20, P25, P52, P55 | Each is stronger, or is weaker just as was planned |
| P40 | Planned, but it left out that a very large deletion can refuse other series. Added |
| P42 | Weaker. It did not state the rule's planned costs, and does now. It also lost two guarantees that nobody had given up: [RE23](bug-RE23-no-alert-names-two-unrelated-senders.md) and [RE24](bug-RE24-a-slow-series-of-one-sender.md) |
| "Any design is wrong for one of them", in the manual of HA pairs | Too strong, since 0.3.0 passed the stories of HL1 and HL2. Reworded |
| The fault model | Its new rows were open bugs before. One row is a new stop: old disks on machines that have not rebooted now need `recover`, where writes were lost |

## Fault tests

| Change | Verdict |
| --- | --- |
| The witness lets the seal trail by 3 minutes more | Right, and only once HA senders write. Their first 3 minutes hold the seal still, so few writes of those faults are read behind it |
| `AwaitSeal` waited for a seal 3 minutes earlier | Needless, since that waits for nothing. Restored |
| `ha-pairs`, `growth` | Stricter for what is stored: each copy is exact, and the view equals the model. The backlog undoes the takeover, so that is now checked by one read just before |
| `ha-handover` | The same audit. Its times moved with the takeover, from 20 s to 15 s, and nothing is handed back any more. As strict |
| `ha-churn`, `deletions`, `test/overload`, the lab's receipts | The same or stricter. The list of faults has its order, so each keeps its late window |
| `test/run` | CI runs every test, with the same flags. A fault now has four cores or more of its own, so it meets less noise from other tests. A plain `make test` leaves out the slow ones |
| `test/planted` | The flaws of the old design went with it. The new rule has flaws of its own, two of them for `ha-handover` |
| `TestChangedMessagesCrashNoNode` restarts query nodes without their marks | Accepted. A forged receipt is a lying store, and the checks for crashes and memory are the same |
| An upgrade's test waits 10 s after its last scrape | Accepted. The gap is within a takeover's, and the manual has it |
| `e2e/ha_test.go` | As strict, but for the metric of RE23 |

## Other tests

| Change | Verdict |
| --- | --- |
| `replica`: `restartWith` became `rebootWith` | Right. No assertion changed, and the stories with marks are tests of their own |
| `feed`, `store`, `ingest` | As strict. The tests of a refused raise became tests of hidden hours, with the same restores. Tests that left `ingest` are in `cluster/leader` and `ingest/otlp` |
| Known tests that now assert what happens | They asserted nothing before |
| HA stories ignored all gaps and doubles under failed scrapes, and six rare ones were dropped | Needless. Each may now last one scrape longer than elsewhere, and the six are back. They pass, as do 18 stories of that fault. Mixed senders stay excused |
| The worlds' audit calls a lasting series brief if another sender has it briefly | It hides a flaw: without it, seed 1 of "shards" fails. Added to HL2 |
| `rules`: five cases delete a file that they used to empty | It hides [RE22](bug-RE22-a-group-moves-to-a-bad-file.md) |
| `rules`: a bad file's alert goes on beside a new namesake | Right, since its last good text is in force |
| `rules`: `for` may begin up to a second after the start | Accepted. Its length is still exact |
| `rules` runs at version 4 | It hides [RE21](bug-RE21-rules-are-weaker-at-version-3.md) |

The frozen HA design of version 3 has only the upgrade's tests and one in `ingest`. The planted flaws were not run.

## Wrong guess

The change of `AwaitSeal` seemed to leave no write of a run behind the seal, and its reversal to cost 3 minutes a fault.
But the seal that it waits for is from before the HA senders begin. With the wait restored, `ha-handover` went on at once, and judged 14,979 samples as repeatable. `ha-pairs` passes too, and `growth` was not run.
