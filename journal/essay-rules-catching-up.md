# Rules that make up for an outage

After an outage, rules [wait for the senders' backlog](097-let-rules-wait-for-the-backlog.md) and then make the evaluations that they owe. A group that is too slow for that skips to the present and leaves a *hole*, which it fills later ([R19](bug-R19-catch-up-while-gaining.md)). Prometheus does none of this, so there was no reference to compare with.
The recurring wrong answer was a *reader*, a group that reads another's results, taking a missing result for a fact: it recorded 0 for `x or vector(0)`, or alerted on absence. Entries [150](150-run-rules-behind-on-strong-reads.md) and [151](151-bound-catching-up-by-the-backlogs-end.md) have since reshaped much of this.

## How long to wait

We first waited for half of the outage, and after one of 72 s rules ran before vmagent was back. With a longer wait, a sender's first late request added 52 s that nothing took back, and rules still waited 30 s after the backlog was in (R4).
The wait became the outage and 10 s, up to 70 s, and ends 10 s after a queue's last late request if it has sent fresh samples since. A node that merely stood still for 40 s counted as too slow, and left evaluations out (RX8), so a pause lets it catch up too.

## A reader must not overtake its source

A group with a query offset overtook its source, recorded 32 for 1, and paged (R11). The two are now compared by sample times, and a lead of 5 s is left only to groups that read each other.

Waiting for the source's acknowledgement was not enough, because the reader then read from any replica, and a lag of 1.5 s is many evaluations when catching up (RV1). So such rules read strongly, without the cache, until 5 minutes after all groups had caught up.
We forgot the queries in templates, so a label got an old value, and one alert ended while another fired (RU2). A group still cannot wait for what a template reads, since that is known only once it runs.

After a restart of all query nodes, nobody knew that a source was still catching up. 17 minutes after an outage it was 12 minutes behind, and its reader ran to the present (RV6). Its progress had been guessed from the outages of the last 16 minutes. A guess no longer counts, and any group that is over 5 minutes behind counts as catching up.

Waiting then failed to end. A source took 90 s of each minute, and its reader was late from waiting, which itself counted as catching up. Twenty minutes after the outage its alerts were still 2 minutes late (RV8). We stopped counting that, except for groups that read each other.
Two of those, of which one took 50 s of each minute, were still 8 minutes behind an hour after an outage of 15, for 7 of 8 choices of when they are due (RW5). Not counting their waits was tried and undone: both skipped to the present within 5 minutes, but in 3 of 3 runs one recorded a wrong value ([RV7](bug-RV7-one-of-two-groups-goes-first.md)). Entry 151 later put a bound on all catching up.

## Readers and holes

After an outage of 4 hours, a slow group skipped 96 minutes, and its quick reader did not (RZ3). The reader also overtook it if one evaluation took over 30 s, or the seal was fast. So query nodes tell each other of holes, and a reader leaves the same times out, with all its rules, and fills them after its source.
While the seal is over 2 hours behind, it hurries no rule.

The ends of a hole were still wrong in most random stories of three chained groups (RV4). A gap of 5 minutes counted as bridged by the lookback, though the result before it is an interval and an offset older. A reader now waits for the result that ends the hole, which makes its alerts late by up to one interval of each group before it.
And since only query nodes knew of holes, a restart of all of them forgot one (RV3). A group now finds it in the gaps of its marks, but cannot fill it, since marks do not say which rules left it.

## Filling a hole

Filling assumed that a result is the same whenever it is computed, and that computing it disturbs nothing. Each row is an exception.

| What went wrong | Fix |
| --- | --- |
| A rule that counts by reading itself went up to 24 in the hole, and read 1 a minute later. So did two groups that read each other (RW1) | Such a group leaves its hole, and so do its readers |
| A rule's label had been changed since. The new series appeared 19 minutes before the old one ended, so a sum counted both (RW2) | A hole has a hash of the rules, interval and offset that left it, and only those fill it |
| The source had been renamed, and under its new name had no hole to wait for (VW2) | The hash also covers which groups are read |
| A group of 40 rules, which takes 10 s, ran them one by one in the hole. That took over 6 minutes, and Alertmanager resolved its alert (RW3) | They run in the group's batches |
| The present looks back into the hole, and saw a series whose stale marker was yet to be written. An alert fired for what was over (RW4) | Within 5 minutes of the hole's end, the marker is written first, at a third query |
| Queries timed out, and the hole counted as filled without them (RV2) | Any error leaves the hole as it is. After four in a row the group gives up |
| After an outage of 3 minutes, a group that takes 48 s of each minute lost 2 minutes for good, since a gap that readers can bridge was not noted (RV5) | The first gap is filled however short, and a group makes up for the time that filling took |

## Groups that are new or renamed

A group that was renamed during a stop of 15 minutes has no marks under its new name, so it started at the present and told of no hole. Its reader recorded 0 for 12 minutes (VW3). We had every new group say when it began, and a late reader take all before that for a hole, which is never filled.

That punished groups that were merely added (RU1). Beside one with an interval of 4 minutes or an hour that had yet to run, readers left out any outage of 25 s or more, and waited up to 4 minutes. So a new group counts as renamed only if some group has recorded one of its metrics, or had one of its alerting rules, within the hour.
An alert whose labels had changed too escaped that test (RT4), so it also looks for `ALERTS` of the name.

A renamed group with an interval of 20 minutes still cost its reader an outage that came after the renaming (RT2). It now stores since when a node has had it, and a reader that has been evaluated since then reads what it would have read on time. Going by when the reader is next due was tried, and a slow reader then recorded a wrong value.

## Alerts that are new or edited

A new group begins 15 s in the past, so that a renamed one leaves no gap. On a first start, an alert on absence with `for: 15s` so fired briefly (RT1). Likewise an alert on `absent(x)` with `for: 5m`, added during a stop of 8 minutes, made up for the stop and fired (RT3).
So an alerting rule that has left no trace in the stores is not evaluated for times before it was loaded. A first attempt went by whether the *group* had marks, and a second node then took the rule for old.
The faults `rules` and `hostile-rules` had relied on this bug, by wanting an alert with `for: 2s` to fire under 2 s after it was loaded. They now wait 5 s.

An edited rule keeps its name and so its trace, and fired in the same way (RS1). A group therefore stores a hash of each alerting rule's name, `expr`, `for` and `keep_firing_for`, as one more series. A rule is evaluated for a time before its load only if that hash was stored just before. Otherwise its alerts are carried through as they are.
Making up for the stop with the old expression would be wrong too, since the same edit may rename the series that it reads. An edited rule misses what began and ended during the stop, and so does one that is both moved and relabelled then.

The hash also replaced a search that compared each alert with all rules (RR1). With 250 groups of the same 100 rules, 25,000 in all, and 1,000 alerts, that had taken 174 s of CPU against 26 s before, and 28 s once it looked only at rules of the same name.

Reading the hashes can fail. A timeout passed for "edited", and an unedited alert fired 7 minutes late (RN1). Trying again for 30 s mended that. But when each read failed after 15 s, the group tried again before every evaluation, and had made 4 of the 65 that it owed three minutes later (RN3). It now does without them after those 30 s, at the price of [RN2](bug-RN2-an-unedited-alert-without-its-definition.md).
