# 700: Merge HA senders by one pure rule, settled in a model

## Problem, and how we knew

The fourth design chose a sender when it wrote, and for good. Each fix bred a case, and about 25 losses and wrong answers were open. [710](710-every-shard-gets-every-pulse.md) stores every sender instead.
A review had sketched a rule for reading those copies, and named its price. This entry settles that rule. `internal/storage/pairs/pairstest` has it in plain form, with the old design's stories and worlds.

## Options

Each option was a few lines in the model. Stories are 30 of each fault, at 5, 15 and 60 s, with seeds from 7000. Figures are for 10,000 looks at a state that has one true version. A model drew and judged all of them.

| | Faults: twice | Faults: absent | Flawed stories, of 300 | Flawed worlds, of 150 |
| --- | --- | --- | --- | --- |
| 0.3.0 (the review's figures) | 0.1 | 21 | 0 | 3 |
| The review's sketch (its figures) | 0.1 | 29 | 15 | 12 |
| **The rule** | 0.2 | 28 | 15 | 12, and none of sites once those are declared |
| Two samples make a run (HL1, IX4) | 1.9 | 19 | 94 | 6 |
| Every sample shows at once (IX4, PA1, HY6, HL2) | 171 | 12 | 300 | 62 |
| A standby's marker is dated back (K4) | 0.2 | 28 | 20 | 11 |

The last three rows were run on a draft that had 20 flawed stories and 11 flawed worlds.

**A state that changes in a takeover** was absent for up to a scrape, since the old version ended at the turn and the new one began with the next scrape. The old one now ends at that scrape, which its copy's last two times foretell. Where a sender dies, absent fell from 3.9 to 0.6.

**At the present** it was worse. The standby's marker ended the old version long before the new one had lasted. The table has the seconds for which a changed state was absent after a death, as the mean of 20 stories at 15 s.

| | 1 target | 3 | 20 |
| --- | --- | --- | --- |
| The sketch | 22 | 18 | 6 |
| The marker waits until a successor could have lasted | 4.8 | 1.5 | 0.3 |
| **And a takeover comes 10 s after the usual pause** | 0.2 | 0.5 | 1.2 |

That costs something where a marker is lost and the leader lives on: the old version lingers for two scrapes more (K4).

**A pair with few targets** changed hands at its start, 40 times in 20 stories of one target at 60 s. A sender's first three pauses may now last for 61 s, and no story has a change.

**Through the upgrade,** the old series kept its copies waiting, which left a gap of 14 s in each. Samples without a sender now hide copies only between two of their own.

**Slow series** of a standby never lasted at intervals of 5 minutes or more, and lost their first sample at 60 s with jitter. They now show from their second sample up to 15 minutes, and runs are dated back by 130 s.

### Rules' results (HY4, HZ5)

The table has the share of looks at which a rule had the wrong number of results, in 20 stories of 30 minutes. The first three are `topk(3)` over ten series.

| A standby's result is hidden | Noisy `topk` | Of a sum | A tie | The leader loses a target | The standby restarts | More worlds that lose lasting series |
| --- | --- | --- | --- | --- | --- | --- |
| Never | 29% | 33% | 100% | 0.4% | 16% | 0 |
| **If the leader ended it while the standby skipped** | 29% | 33% | 100% | 0.4% | 0 | 0 |
| For 5 minutes after any marker of the leader | 9% | 17% | 100% | 12% | 0 | 0 |
| If the leader has a series with its labels | 0 | 33% | 0 | 70% | 0 | 0 |
| If the leader has other results of that rule | 0 | 0 | 0 | 70% | 0 | 25 |

The last row is what `topk` needs, and it hides the results of own machines, of a site whose leader is down, and of a target that only the standby reaches. In each, the leader has other results of that rule.
A pair whose servers each record `load{instance="own"}` sends the same results as one that disagrees on a `topk(1)`. Only the rule's text tells them apart, and remote write does not carry it.
The last two rows knew the whole cluster. A shard would need a pulse for each rule, or a second look-up for each series. Hiding a true result is worse than showing a second one, so HY4 stays open.

**Pending alerts** showed only for the leader in the sketch, which hid those of a whole site for good. Each state of an alert now writes a stand-in for the other.

## Choice

The rule in [the manual](../docs/ha-pairs.md#the-rule). On the review's recordings of real pairs, through failed scrapes, a cut, two restarts and a kill, no counter falls:

| Twice / absent | 0.3.0 (the review's) | The rule | At the present: 0.3.0 | The rule |
| --- | --- | --- | --- | --- |
| Prometheus | 3.5 / 128 | 1.8 / 73 | 15 / 197 | 12 / 220 |
| vmagent | 13 / 132 | 0.2 / 80 | 27 / 185 | 0 / 220 |

HY4, IX4, PA1, HY6, NF6, K4, I15, HL1, HL2 and part of HZ5 remain. Each is a pair of set-ups with the same bytes, which the manual lists. No sample is lost in any, since a selector can name its sender.
Placement by target would reopen HL1 and HL2, since a shard could then read a target's `up`.

## What failed

- **A life of one and a half pauses** made a healthy pair at 60 s change hands when a pod went away. So the quick takeover is undone if the leader returns, and is used only where that is at most 50 s later.
- **Anything that a timer dates back.** The rule cannot tell the future from silence, so at the present such a timer has always fired. That rules out showing a push that no marker ends (IX4), and dating back a marker (K4), though the table's figures look good.
- **Forgiving a minute for a sender's first 8 pauses.** The fault `ha-handover` failed: its leader left after seven scrapes, 2 s apart, and kept the lead through 45 s. From the fourth pause on, the longest so far now sets the bound.
- **A default for `--ha-site-labels`.** Targets may have such a label too, and a healthy pair would then have a leader for each value. This was reasoned, not run.
- **I15** had no new attempt in code. A slow clock and a reset give the same samples, and adjusting counters would change values that were sent.

## Wrong guesses

- Undoing a takeover seemed to reach back by 50 s at most. With three senders it moved another turn by 55 s. The lead now passes only after the last pulse of every silent sender.
- An old marker seemed harmless. One of 40 minutes before ended a series after a change of turns, so a window read differently from the whole. Markers now count for one lookback.
- A stand-in's marker seemed like any other. But it has no sample before it, so beside a leader's first sample nothing told the interval, and it ended a new alert after 20 s. A model that tested real pairs found that. Such a marker now ends nothing.
- `Ledger.Add` looped for ever for a sender that returned after its pulses were forgotten. Random seed 906 found that, and the first 600 had not.

## Checks

- `internal/storage/pairs` holds the ledger and the merge to the model, in any window and any order of pulses.
- `TestStoresEqualTheModelOfHAGroups` does so for real stores. Of its first 240 seeds, 5 found a stretch of the leader's copy that reached into the next one, so that a last sample was read twice or not at all. After that fix, 2,225 fresh seeds showed no difference. They were spread over six builds while the rule was still being mended, and 180 ran on the last. None has tenants, or days with tables.
- Of 20 scripts from outside that show bugs of pairs, 19 show nothing, with real Prometheus and vmagent. In the other, a lone site behind another's leader has targets that live for one or two scrapes. Those are stored and hidden ([HL2](bug-HL2-brief-series-of-an-undeclared-site.md)), where 0.3.0 showed them.
