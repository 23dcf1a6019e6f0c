# Moving a rule group without changing what it says

A rule group moves between query nodes, and its alerts and series should read as those of one Prometheus that never stopped. We first [took a group over by replaying it](084-resume-rules-by-replay.md), and by reading `ALERTS`. That guesses the old owner's state from its effects, and each guess had a case in which it was wrong.

## Why replay failed

| What happened | The wrong guess |
| --- | --- |
| After a takeover a series never ended, and a target that was up paged (R3) | That evaluating the past again gives what was stored, though samples have arrived since |
| A firing alert became pending if a templated label was empty (R5) | That `ALERTS` has the alert's labels. It has the raw template there |
| A slow group sent nothing for 20 minutes (R6), and a failing rule repeated another group's alert 59 minutes after its end (R14) | That `ALERTS` of the same name are this rule's |
| `for: 10m` took 31 minutes (R7) | That a gap in evaluations is a takeover, and does not count toward `for` |
| With `keep_firing_for: 7d`, a new owner had done nothing after 150 s (R10) | That the past is short enough to replay |
| Setting `--rule-query-offset` made a firing alert pending (R12) | That a group knows its alerts by the phase of their samples |

## Store the state

Each evaluation now stores a *mark* for each rule and for the group, and a *member* for each alert, as [hidden series](../internal/rules/FORMAT.md#the-state-of-rule-groups). The mark is written last and names its writer, so of two nodes that make one evaluation, the second meets a conflict, says nothing, and reads the state.
Members for all recording rules would have doubled their series, so they are listed only if another rule may write the same metric. Replay was deleted. A gap counts toward `for` as in Prometheus, unless it is over an hour.

It costs a series for each group, rule and alert, one more write for each alerting rule and group, and a pause of about 2 s at a handover. Resolved alerts are stored for 15 minutes. The alerts' state machine had to become ours, since the library's cannot be given a state.
That also mended the library's habit of forgetting all of a rule's alerts when one evaluation passes its `limit` (R13).

The conflict never worked at first (RX7). The write path looked for conflicts before it had counted them, so both nodes told Alertmanager, and with 25,000 rules alerts failed at each handover. The rules' tests have their own stores, and could not see that.
The state also met the limits on series like any metric, so a full shard refused it (RX3). It is now exempt until it has an eighth of `--max-series`, by which a shard may pass that limit.

## When the stores cannot be read

Alerts must be repeated or Alertmanager ends them, and a group that moved during an outage had none to repeat (R17). So the owner keeps a copy of its firing alerts, and gives one to its *heir*, the node that is next in rank. Both write it to disk before Alertmanager hears of a change, and a node that has not got ready in 5 s takes the groups that it has a copy of.
Copies may take a sixteenth of the pool. A notification waits up to 0.25 s for a disk that hangs, and up to 0.5 s for a silent heir. That order matters: otherwise a resolved alert fired again if its node died together with the quorum (RX1).

A copy must be kept for just the right time. A failed read counted as a failed checksum, and deleted it (LM1). And a former heir kept one that nobody updated, and fired a resolved alert again after a stop (RZ4). It now drops the copy once the owner has made another evaluation.

Memory goes stale in the same way. A node that woke from a pause fired alerts that another had resolved (R8). One that has stood still for 5 s now does nothing for 5 s, and then reads the state. In 1 of 200 stories, three nodes that could not hear each other caught up apart, and an alert fired, ended and fired again (RY2).
Now only the node that stores an evaluation first tells of it. [R18](bug-R18-take-back-what-was-repeated.md) is the case that remains.

## The queue for Alertmanager

The library's queue held 10,000 alerts and dropped the oldest, so 10,000 of 30,000 were unsent after two minutes (R15). We made it longer. But an Alertmanager that hangs takes only 1,536 alerts a minute off it, so each minute's repeats then piled up unreserved (RX4).
The queue is now ours, is bounded in bytes, and lets a repeat replace the alert that is waiting. Of the metrics `prometheus_notifications_*`, only four remain.

Writing our own lost two things. It did not drain on SIGTERM (VX1), and now does for at most 2.5 s. And each alert's link holds the whole expression, which the queue has once and a request repeats, so an expression of 50 kB made a request of 13 MB in place of one (VX2).

## When the clocks go back

A node that took a group over while the wall clocks were set back told Alertmanager the past again (RX2). A group now reads its last mark by the later of the two clocks, and waits with its alerts firing. [RX5](bug-RX5-rules-wait-out-a-correction-backwards.md) lets alerts go on sooner, once the senders bear the correction out, and that had two flaws.

- Senders that were corrected too write among their own old samples, and one that writes once a minute may not be seen. Ended alerts fired again, and true ones flapped (RZ1). After a jump each rule now looks, with one query for each selector, whether its series have samples ahead of the clock, and waits if they have.
- What the senders had shown of one jump counted for a second, wrong one (RZ2). Each jump now begins the wait anew.

The shards' clock never goes back, so long after a correction of 20 minutes the stamps of an outage lay ahead of every evaluation. Rules no longer waited out one of 90 s, recorded wrong values and alerted on absence (RY1). The ruler now converts between the two clocks.
