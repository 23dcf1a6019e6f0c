# See a backlog by comparing each sender with itself, and let one node speak for a group

This changes how [097](097-let-rules-wait-for-the-backlog.md) sees that a sender gains, and adds to the handover of [098](098-hand-a-group-over-by-its-progress.md).

## Problem, and how we knew

[107](107-remember-where-a-tenures-samples-are.md) left wrong alerts open. Rules told senders apart by their lateness in the feed's changes, which cover 15 s of samples each and name nobody.
A sender that caught up at twice the clock's pace hid behind one that was always late, and a node that was still waiting could repeat an alert that the old owner had just resolved.

## Options

Sixty stories of `TestRulesWaitForASenderAtAnyPaceAndForNoOther`: one sender catches up at 1.5 to 10 times the clock's pace, beside 1 to 12 that are always late.

| Signal | Rules ran too soon | Rules waited too long |
| --- | --- | --- |
| Lateness in the feed's changes (`b2dd656`) | 24 | 14 |
| **Each sender's lateness against its own least** | **0** | **0** |
| Wait while samples of the outage's times arrive | not tried: it ends before the sender has reached the present | one that is always late holds rules up for as long as it is late |
| Count the samples that arrive | not tried: a large sender's noise drowns a small one | |
| The sender's address or connection | not tried: a proxy merges them | |

On real processes, one run each: two of three stores were killed for 80 s, and one sender caught up at twice the clock's pace beside three that were always 25, 45 and 65 s late.
At `b2dd656` rules were still waiting when the senders stopped, 100 s after the outage. Now they were current after 90 s, with 180 of 180 seconds recorded rightly and no false alert.

## Choice

No rule on the changes can work, since senders that are always late can fill every cell that another passes through. So the query node that takes a request reports its newest sample time,
under the least hash of its series. That hash comes up again in the same sender's requests, however it cuts them. A sender is catching up while it beats its own least lateness by over 5 s, again and again.
Jitter and bursts soon stop doing that. The hello carries the time by which the next such record is due. The cost is one pass over each request's samples, and a table of at most 32,768 entries during a wait.

A node that starts has seen no sender, so it watches for 15 s unless another tells it that the wait is over. A sender that gains under 5 s in the first wait may still count as always late.
So may one whose requests all have a sample from a clock that is ahead by more than the sender is late.

`TestAlertmanagerHearsOfEachChangeOnce` has alerts that each begin or end once, while nodes and the quorum come and go. At `b2dd656` an alert fired again in 4 stories of 60. Each of these has a test of its own too:

| An alert that had ended fired again, or could | Now |
| --- | --- |
| A node that waited repeated what it had read at its start | Of two nodes with a group, one repeats its alerts. Once another may have spoken, it reads them again each time |
| A new owner read the stored alerts only up to the feed's news, which rules are up to 3 s ahead of | It reads past that |
| After four tries at storing it, a resolve was sent anyway | Only new alerts are. The rest fire on until their end is stored |
| Two nodes took a group over in the same second, and one repeated an alert of an evaluation that the other had passed | In its first 5 s, a group that is behind sends only changes |

Not mended: a resolve that only the replicas which are then lost know to be committed. The one that is left cannot tell of it.

## Wrong guesses

We took the old signal's fault to be only that it waited too little. Several senders that were always late also kept it waiting.

## Later: real senders

The fake senders came back within the wait by construction. Prometheus 2.42 and vmagent 1.79, behind a recording proxy, did not. vmagent doubles its pause up to a minute, so after an outage of just over
30 or 62 s it stays away for about as long again, while rules waited half that. And a gain shows only when a request's series come again, which at Prometheus's default interval can take longer than the wait did.
So the first wait is now the outage's length and 10 s, up to 70 s. A standby whose takeover is put off pauses once more, so that 503 starts such a wait again.

One run each, on three stores and two query nodes. A group that runs every 2 s records how many series are present, and alerts on their presence and absence.

| Sender and outage | Wrong values recorded, before | Alertmanager, before | Now |
| --- | --- | --- | --- |
| vmagent; both query nodes killed for 39 s | 26 | a false resolve and a false page, for 6 s | none of either |
| The same, for 72 s | 55 | both, for 18 s | none |
| A pair of vmagents; 73 s, in which the elected one dies | 71 | both, for 78 s | none; nor in a like run whose standby paused for a whole further minute, as it had before |
| Prometheus at a minute, held to 1.5 times its pace; no quorum for 40 s | 25 | up to 11 of 48 alerts resolved | none |

The price is that new alerts are up to 40 s later after an outage, whatever the senders are. A node that has just started cannot know which they are. Three tests had the old wait in their timing, and have the new one now.
A sender that returns late is watched for up to 52 s more, even if it delivers everything at once.
A standby that was put off, and then pauses for a minute, has only 10 s left to show that it gains.
