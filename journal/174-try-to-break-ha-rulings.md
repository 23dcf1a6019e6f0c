# Let a target's up say which samples are its scrapes

## Problem, and how we knew

The rulings of [135](135-rule-on-whole-scrapes.md) took every sample with a job and an instance for part of a scrape, and every name with a colon for a rule's.
We tried them on series as real exporters and rules name them, and on seven real Prometheus servers with four queues each, through an upgrade from 0.1.0 and kills.
Each mend below has a test in `internal/ingest`.

| Case | What happened | Mend |
| --- | --- | --- |
| Scraped names with colons (vLLM), on an instance that only the standby reaches | Nothing stored for all 465 s | They follow the instance once they have had its `up`'s timestamp |
| A rule without a colon keeps the instance, and its sender's scrapes fail | No takeover for all 465 s | Samples between two failed scrapes show that such samples are not scraped |
| An exporter's clock is 2 minutes fast | A healthy pair changed hands | Such a sample goes by the last scrape |
| Two of the operator's shards share the alert Watchdog | They counted as twins, and one lost samples | Senders that have `up` series must share one |
| The standby cannot reach a new target with an interval of 4 minutes | A sweep hid the first scrape | With no known interval, the doubt lasts a lookback longer |
| The holder gives way, and its heir dies | A replaced pod counted twice, since its marker was dropped | The holder's return is swept |
| The holder fails every other scrape | It kept the target | After two failures in four scrapes, a steady standby is its heir |
| The same, with equal offsets | The standby's first scrape got 400 | That conflict gives 202 |
| A request that spans an outage is sent twice | The outage was confirmed as the interval | A step counts once |
| A rule's sample is a target's first after the upgrade | The sweep hid the target for 21 s | The sweep waits for the `up` |
| Remote read across the upgrade, with the operator's labels | Prometheus got each series twice | The two stored series are joined |

Rules gave nothing: some 340 values behind the real senders, and 329 through a stop of the cluster and edits among 25,000 rules, all equalled their queries asked later.

## Options

| For names with colons | Cost (argued, but for the last) |
| --- | --- |
| Always follow the instance | A rule's takeover waits for the scrape's, and each sweep hides its series until the next evaluation |
| A target for each metric and instance | 2.6 KiB each, some twenty times today's memory |
| One more target for each instance | Rules of different intervals share a turn |
| **Ask the deciding shard, which learns from timestamps** | A write with rules' series on instances makes a second call to that shard, answered from memory |

| For a pair that starts together, and has yet to share a target | Cost |
| --- | --- |
| Keep both, as before | Requests that race divide the targets, which are then handed over |
| Drop the second sender's first scrapes (not built) | An unrelated sender loses them |
| Answer 503 for an interval (not built) | A healthy cluster refuses writes, for a time that it cannot know |
| **Hold its writes for 5 s** | One slow write. Offsets that are further apart still divide the targets for a few scrapes |

Until two senders share a series, a pair and two unrelated senders send the very same requests. So no choice is right for both, and we lose no samples.

A standby that had never been heard was taken for unrelated if its backlog ran four scrapes ahead of its `up`, since "overdue" was measured in sample time.
Without an `up`, so was one whose request lacked the target's four least hashes. Both were stored beside the elected sender.

| For a new sender's series that come without their `up` | Cost (argued) |
| --- | --- |
| Drop them until the `up` is overdue by the clock | An unrelated sender loses its whole backlog |
| Only answer 503 until then | A sender whose queues wait for each other is still doubled |
| A Bloom filter of each target's series | It fills up on large targets, and a false match drops an unrelated sender |
| **Keep 16 hashes, with an `up` too, and answer 503 while they prove nothing** | 384 bytes for a target with an `up`. A standby that sends only other series for 30 s is still doubled |

## What failed

- Counting a step once by its end alone left reversed batches without their short steps: 7 of 1,258 targets had a long takeover. By its end and its length, none has.
- Dropping the scrape of a holder that keeps failing did nothing at 5 s, where its turn already covers that scrape. Making the standby its heir works, and exposed the missing sweep.

Over 3,000 seeds of `TestEveryTargetKeepsThePromise`, no takeover is too long. With batches that are reversed or resent, 10 of 3,000 stories have one of three scrapes. We did not find their cause.

## Wrong guesses

After a restart, the preferred sender's recorded sums were too high for minutes, which looked like a missing sweep. Prometheus itself held those values.
