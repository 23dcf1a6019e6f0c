# Make up for an outage while the clock is set back

This adds to [RX5](bug-RX5-rules-wait-out-a-correction-backwards.md).

## Problem, and how we knew

`TestAlertmanagerHearsOfEachChangeOnceAfterACorrection` failed on seeds 28, 33 and 42: in each, two alerts that should fire and end never fired.
While a group waited for the clock, it evaluated its alerts only at the present. Their state was stored in the milliseconds after the last ordinary evaluation, and did not say which time it was of.
So nobody could know what was owed after an outage. Each takeover also lost 15 s and the query offset, in which the new owner watched the senders afresh.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Keep the position in memory | Covers a lost quorum, but not a takeover or a stop of all query nodes (seed 42) |
| Derive it from the alerts' own times | A rule without alerts has none, and that is the rule whose alert is lost |
| Go back to the jump, and evaluate it all again | Alertmanager hears the past twice |
| **Store the position with each state** | One more sample for each rule and evaluation, and its definition, only during the wait |

## Choice

- The position is first stored as soon as the senders have borne the jump out and the rule has no samples ahead. That is a query offset before its first evaluation, so an outage in between is made up for too.
- A stored position is also the proof that the jump was a correction. So if an outage outlasts the wait, what is owed is evaluated before the first ordinary evaluation, when the senders could no longer show it.
- As in any catching up, an edited rule is not evaluated for times before it was in force, and a group that stays late for five minutes skips to the present.

Of seeds 0 to 399 (`-stories 400`), 10 failed before and none does now. The three above always run.

The time before the senders bear a jump out is still not evaluated. A sender that was ahead too may be silent until its clock passes its last sample, and those times then hold only the past.

## What failed

`TestAlertsWaitForTheSendersAfterACorrectionAndAnOutage` had a sender that never delivered the 100 s that it held back, and demanded that `absent_over_time(level[30s])` stay quiet. That passed only because those times were skipped:
with no jump of the clock, the same story fires the alert, as Prometheus would. The sender now delivers its backlog, and the test still fails if the group does not wait for it.

The new test of a slow group found a second bug. A rule looks once for samples that are over 5 s ahead of the clock. If that query took longer than 5 s, it found the samples written meanwhile,
and the rule stayed silent for the whole wait. A slow look that finds samples is now repeated with a wider margin.
