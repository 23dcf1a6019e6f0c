# Tell HA senders that share an `up` apart by their other targets

This changes [181](181-tell-ha-senders-apart-by-their-series.md) and adds to [263](263-set-a-new-senders-own-series-aside.md).

## Problem, and how we knew

Both of these were stated limits, and needed no fault.

- One shared `up` proved a pair. Two sites in one group that each scrape `localhost:9090` have one. The second lost two scrapes of each of its own targets, and for good its series in every common target and rule. A known test showed it.
- A new standby whose first request had only its own versions, or over 512 KiB of them, was stored at once, and those versions counted twice.

## Choice

A pair has one list of targets, and sends an `up` even for those that it cannot reach. So two senders are *strangers* if each keeps sending targets that the other has never sent, at least half as many as they share.
That takes three or four scrapes to show. Until then they are ruled as a pair, and what that drops waits in parcels.
Strangers may scrape the very same exporter, so a common target is divided only once one of them has a lasting series there that the other has never had.

A new sender's own series are now set aside even if it has shared nothing, and a claim that is too large for a parcel is divided. So an unrelated sender's first requests in a common target get 202, and show a few scrapes late.

### Whom to doubt

Every new pair is doubted too, until it shares more than some number of `up` series. These figures are from the simulated stage of `internal/ingest`, at an interval of 15 s.
The strangers each have as many targets of their own as they share. The pair starts together, with 30 series in a target, and settles at 2.6 to 2.7 kB a target in every case.

| Bound | Scrapes that a stranger's series lose, with 17 or 100 shared | With 1,000 | A pair's peak for each of 150 targets | Of 1,500 |
| --- | --- | --- | --- | --- |
| 16, at first | 2 to 7 | 2 | 4.9 kB | 2.8 kB |
| **256** | 0 | 1 or 2 | 20.6 kB | 6.1 kB |
| None | 0 | 0 | 20.6 kB | 20.6 kB |

With no bound, a large new pair would fill a quarter of the deciding shard's room by way of its log, and each new pod would have the whole group compared every 5 s.

### A small pair

An audit found that a healthy pair passed for strangers if each sender scraped itself under its own name, and they shared only one or two targets. Both versions of a rule's result were then stored.
The stories of `TestASmallPairWithTargetsOfItsOwnCountsNothingTwice` judged the options, which are for strangers that have shown no lasting difference in any common target.

| Rule them as | Stories that failed |
| --- | --- |
| Unrelated | 36 of 36 |
| Senders without an `up`, which must prove each target common | 2 of 36, and the audit's case |
| The same, and the second waits at a new target | 25 of 120 |
| **A pair that is still doubted, if one has at most 8 targets of its own** | 0 of 360 |

All that lasts is still stored of both. It costs two such sites the second's brief series and targets, until they differ somewhere.

## What cannot be had

In each row both send the same bytes, and no answer is right for both.

| A pair | Unrelated senders | We choose |
| --- | --- | --- |
| With a version that only the standby saw | With the same targets, and a brief series in one | Drop it |
| Whose standby sends only its own versions for two scrapes | At one address, with different series | Store both |
| That is small, and has a rule over its own targets | That share one `up` and the name of a rule | Store both. A wrong guess counts a version twice for an evaluation, and the other would lose series for good |

A stuck queue makes such a lasting difference too, and the small pair then stays unrelated. That showed in 3 of 60 stories with that fault, which the test therefore leaves out.
Taking the verdict back once the backlog is in could mend it. We did not build that, since it would also merge the targets of real strangers.

## What failed

- A parcel repeats the labels for each sample. A backlog of 200 series and 20 samples each then passed a request's budget of 3.5 MiB, and could never be stored. Packing now stops at half of the budget.
- The queues of a sender that has been cut off come back one by one, which passed for a lasting difference in 1 of 30 such stories. A small pair is not parted for a minute after a return.
- While the interval was unknown, a parcel waited only 10 s. So in 1 of 540 stories, a pair that started together at a minute counted a first version twice, in a target without an `up`. It now waits 70 s, if the seal allows.

## Checks

`strangers_test.go` has the stories, one of them while nodes fail and shards split, and `TestFlawsAboutUnrelatedSendersAreCaught` plants seven flaws. `TestUnrelatedPrometheusServersThatShareAnUp` has two real servers.

With 15 seeds in place of one, 3 of the 900 stories of `TestAPairReadsAsOneSender` fail, with either bound. In each, the holder dies between two requests of a scrape, and the series that this scrape lacks have a gap of one scrape more than a takeover.
The target's gap is within the promise, so that is the limit which [135](135-rule-on-whole-scrapes.md) accepted. The judge, which goes by series, is unchanged.

In `BenchmarkSteadyPair`, inferring the interval only where it is used took a scrape from 4.4, 4.2, 3.7 and 4.1 µs to 4.2, 3.7, 3.3 and 3.9, in turn on a busy machine.
