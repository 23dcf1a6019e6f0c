# Let only a replica that is ready lead

## Problem, and how we knew

On `full`, a zone that returned from a cut of 90 s stopped all writes for about 20 s (F1). In a cold start, one leader that timed out held a sender to 2% of its rate for 10 s (F2).
Every request has samples for every shard, so each waits for the slowest of 402 leaders.

Both had one cause. All that judged a leader was the event loop: its ticks, syncs and links. The state machine runs beside that loop, so a replica could be minutes behind in applying and still count as well.
`caughtUp` is about a restart, and stays true through a pause. So a store took its leads back 5 s after it was heard again, if it had the log.

The roofline is a handover of one round trip and two syncs, at a moment when the new leader has nothing left to apply.

## Options

| Option | Result |
| --- | --- |
| Nothing | In the faults `returning-zone` and `slow-leader`, each with a planted flaw that undoes the fix, writes waited over 5 s: 3 and 6 times |
| Compare applied indexes in reports | Not built. A report is up to 0.6 s old, and an entry may cost a microsecond or a second |
| **Each replica times its own oldest waiting work, in ticks** | The slowest write in those faults took 448 and 510 ms (one run each, on four shared cores) |

## Choice

Three flags in the reports became one *rank*. `hearsAll` stayed, since it is a fact about links that demotion needs too.

- Work that has waited 0.2 s makes a replica *busy* for 5 s, and 0.4 s makes it *lagging*. Work is applying, and a leader's preparing of a batch.
- A lagging leader hands over to a calm follower, or after 1 s to any that is fit. The gap between the two thresholds keeps a flush on all three replicas from moving the lead.
- A lead returns to a replica that has been calm and kept up for 1 s, plus 0.1 s for every six shards before its own. So 402 shards return over 7 s, and if the first overload their machines, the rest wait.
- A store replays what it has missed on half a core, but at four times the speed of the writes at least. It does so only while two other replicas are fit, and never for its own log after a restart.

It costs time: a lead returns about 5 s later than it could, and a long replay takes up to six times as long on an idle machine.
On `slice`, with a zone paused for 37 s and 30 dashboards a second, the rules' p99 after the heal was 66 ms before and 30 ms after all of these changes. That is one run each, so the pacing's own gain is not known.

The faults do not build a backlog of real size, which would take more cores than CI has. Their test build sleeps for each entry instead, so that the witness's backlog takes as long as a real one.
**Nothing here was run on `full`.**

## What failed

At first a lead returned to any replica that was fit. Beside a flood of new series, on two cores, the first choice then took its shards back and lost them again every 10 to 20 s, at 0.1 to 0.3 s a handover.
So it must be calm. On a cluster that is always busy, leads therefore stay where they are.

## Wrong guesses

We expected F1 to need a new phase for a replica that returns. It needed only the measurement that F2 needed.
