# Electing an HA sender for each series, and why we gave it up

In release 0.1.0, each shard [elected a sender for each series](095-elect-a-sender-for-each-series.md) of an HA group. That lost nothing when a sender lagged and died, as [the design before it](081-divide-sample-time-among-ha-senders.md) had (I14).
But a query reads whole targets, and a shard sees only a few series of each. These are the fixes with which we tried to make independent elections add up to one sender's scrapes. They never quite did, and since 0.2.0 Fanout [rules on whole scrapes](135-rule-on-whole-scrapes.md).
The rules below survive only to replay a log of 0.1.0.

Three words recur. A *tenure* is a stretch of a series' time that one sender holds. A *reach* is how far a sample keeps other senders out, which follows from the scrape interval. A *wait* is the time for which a standby may not start a new series. A *story* is one seeded run of simulated senders and faults.

## A healthy pair counted twice

A new series went to whoever sent it first, while the series that it replaced was still with the other sender. With two healthy Prometheus servers, `count(pod_info)` was wrong at 42 of 121 steps, and `group_left` got 422 (I1).
Each series also stayed with whoever had it last, so twenty minutes after one queue was late, a histogram's buckets were still with two senders, and p99 read 9.8 s for 0.099 s (I2).

So senders got a fixed rank, and the better one took a series back after three prompt samples in a row. All worse senders had to give way to it, or two standbys would take turns and keep it out. That cost a second handover after each outage, with a gap of up to an interval and 10 s.
And a standby started no series for one reach while another sender's samples of the target were being stored. By the target alone, a rollout of small targets was still wrong in 78 of 80 stories, so the job spoke for a target that the shard did not know.
Taking all series without an `instance` for one target dropped lone samples in 12 of 200 stories. The lasting price of the wait is [IX4](bug-IX4-what-only-the-standby-saw.md): a brief series that only the standby sees is dropped.

## Widening the wait

Twelve pods on six shards leave some shard with nothing of their job, and in `ha-churn`, seed 6302, a healthy pair again counted a pod twice (CY6). We let a better sender's run count from 5 s before its start, and let the group's other jobs speak for a job.
None of 240 healthy stories then counted twice, and none of 480 lost what we promise to keep. On eight shards, with eight jobs of one pod that is replaced every 70 s, `count(up)` had differed at 53 of 209 steps for two Prometheus servers and at 19 for two vmagents, and now at none.
Applying a pair's sample took 10 to 25% longer, and a target was charged 624 bytes in place of 320.

Three cases stayed open.

- **The shard has no scraped series of the group at all.** Counting series without an `instance` was tried, and lost lone samples in 9 of 200 stories. On a fake clock, `ha-churn` failed in 16 of 60 stories, each time where the shard had stored nothing of that metric from the better sender for 15 s.
- **The standby had the job last on that shard.** Making it wait left 3 of 225 stories wrong in place of 69. But when a job really moved to the standby, 1,931 series were dropped whole in 240 stories, against 1,320, and a narrower rule still dropped 1,594 (IN1).
  The two senders could also wait for each other, which dropped 483 more series, 6 of which the best sender had seen (IP1). We undid the rule, since losing nothing comes before counting once. Waiting again after each return of the better sender dropped 678 of 7,800 short pods, against 451.
- **Nine senders of one job** took each other's place in the tables, and so did five in a series while memory was short.

That limit had been four. A series forgot the sender that it had heard longest ago, which is always the next to send, so with eight senders at 15 s a series was still with the third best after seven scrapes (IX8). It then forgot a silent one, or the worst. Of 36 stories with five or eight senders all still counted twice,
and 26 did with room for eight in targets and waits alone. With series borrowing that room too, none of 180 did. Room for eight in every series worked as well, but took a third more memory from every pair.

Even then, with jobs of 10 s and 30 s, a rule's count exceeded the best sender's for one evaluation at a time, because the standby scrapes the input 20 s later.

## Narrowing the wait

Each widening made the wait drop samples that it should have kept.

| What was dropped | Fix |
| --- | --- |
| In a job scraped every 5 minutes, a target with an interval of 15 s that only the standby reached lost its first 305 s, where a takeover may last 60 s (IX5) | A wait lasts no longer than one reach of its own first step. It took 128 bytes in place of 96 |
| With three senders, a 10 s job lost 5 minutes, because the wait learned its step only once (IU1) | It keeps each sender's first sample, so that in any order a sender loses that sample and at most 30.2 s. Nine senders at an interval over 25 s could then count twice |
| Half of the brief appearances of a series that the elected sender had seen once (IX6) | Only a sender that is no standby renews a wait |
| The first two scrapes of every new target, long after two servers had divided their targets (IX7) | Senders stop being twins after three reaches without a shared series |

Waiting only once for a series meant that a version of a pod which the standby had once seen alone could count twice when it came back (IX11). It did so for 13 s in 1 of 640 stories, and later in 4 of 1,600 (3 before the wait was widened). Answering the standby with 503 until the elected sender's next scrape mended all 4.
We did not keep that, since it holds up a healthy sender's whole queue until it is too late for an alert. Holding the sample in the shard would hide it as long.

A better sender waited too, after its own fault. In 680 stories, 52 of 111,115 series were dropped whole although the best sender and another had seen them, and 48 that only the best had seen (IP2). We built three rules and compared each sample's fate. Half of the stories had fresh seeds, and 200 of them replace series. The numbers count series.

| Rule | Still lost: both saw it, only the best | Newly dropped whole | Counted twice for longer | Change sender more often, less often | Existing tests |
| --- | --- | --- | --- | --- | --- |
| A wait ends with a second sender's sample (580 stories, 100 that replace) | 0, 32 of 32 | 3 | 350 | 7,525, 829 | healthy groups fail |
| A wait ends once another sender that waited in it need wait no more | 15, 48 | 1 | 3 | 432, 84 | pass |
| A sender waits only for a better one | 0, 0 | 5 | 89 | 578, 1,285 | one story fails, in which the best sender lags for good |

In the last two, a sample that the rule let in did not count as its sender having the target. When it did, the third newly dropped 12 series in 240 stories, in place of 1. Narrowing the second to the better sender's samples saved 5 of 27 in 340 stories and lost none, but 43 series changed sender more often, and 33 less.
All three fail for one reason: when its sample comes, a brief series looks like one that goes on. Each lost some series that were kept before, so we kept none. We did not try holding the dropped sample until the series ends, which needs values and histograms in the elections' state, and could still count twice.

## Guessing the scrape interval

Remote write does not say how often a series is scraped, so the election inferred it. Equal outages of both senders passed for the interval, and a sample 8 minutes from any other was dropped (I13). So a new series started with its target's interval, and a new target with its job's.
A longer one counted only once both senders had made that step three times running, and until then both could show.

Without a steady neighbour, 0.5% of random sparse series without stale markers still lost a lone sample, 298 of 60,134 (IX1). Samples of A at 0 and 600 s and of B at 300 and 900 s are also a healthy pair at ten minutes. Each stricter rule only traded one half of the promise for the other:

| A long interval is trusted | Sparse series that lose a sample, of 10,106 | Healthy stories that take too many turns |
| --- | --- | --- |
| once both senders have made that step, with no exception for three | 13 | 4 |
| and the sender has made it twice running | 3 | 27 |
| once both have made it three times running | 0 | 49 |

The exception for three senders trusted a first step of six hours in 1 of 6,000 stories (seed 905643), and dropped a sample five hours from its neighbour (IM2). We limited it to five minutes, beyond which Prometheus loses sight of a series anyway.
Lending a group's interval to every new job erred the other way (IN2). With jobs of 60 and 120 s beside quicker ones, pairs took 24% more turns, and 263 of 3,922 slow series differed from the best sender's, against 202. Lending it only against a step of over five minutes left 204.

## Stale markers and gaps

A standby's stale marker was dropped as a duplicate just as the elected sender died, so a pod counted twice for 5 minutes (I4). [Entry 113](113-trust-an-interval-only-between-senders-that-keep-to-it.md) holds such a marker, and stores it if nothing follows. With three senders a held marker then ended a series a scrape early,
because the election remembered its latest stored marker and not its first (IX2). And before a series had shown its interval, a marker was held for only 60 s, which cut a hole of 57 s into a healthy series in 1 of 1,600 stories (RY3). It then went by the target's interval.
One failed scrape also cost a sender its grace for good, so nine minutes later a standby took over by coming 2 s earlier (IX3). That came to count for four scrapes.

A gap of 5 s between senders was too short. One scrape of 8 s filled a hole 6 s before the standby's sample, which had read the counter earlier, and a rate of 10 read 181,181 (I16). The gap became 10 s, or just under the interval, and a whole interval in a short hole.
A scrape that took over 10 s as a series was taken back could still show as a reset.

Takeovers were put off only after an outage of 10 s. But a sender's batch and its pause add up to 10 s more, and at scrapes of 5 s it is overdue after 15 s. After 3 of 9 outages of 8 s, a real pair changed hands, and a count of 12 read 9 to 13 (RZ5). Counting an outage from 7 s kept the sender through 18 of them.

## State for each series

Elections were decided inside `Apply`, so they had to give the same result when an entry was retried. They did not: the path depended on whether the series existed, and the second try found it. That replica kept the standby's samples from then on, and stored 5 where its peers had 4 (I11, D8).
The path came to depend only on state that is undone with the entry.

Their memory was the other cost. At 256 MiB, 8,000 series with steps of 20 to 40 s borrowed so many tenures that every new HA series got 400 (I3). Borrowed tenures were limited to a quarter of what is free, and an election grew from 288 to 384 bytes. A series that could borrow none forgot its oldest, and stored 46 samples for 20 holes (I12),
so it first merged two tenures of one sender, whose short holes then stayed unfilled.

Elections were kept for five hours, so after one job's burst of 210,000 series had gone idle, another job's 30 got 400 (I5). Idle series then gave up their elections once half of the room was taken, and one job could use at most 6/7 of a store with three shards. That stored a late backlog twice (IX10), so elections that a backlog might need went last,
and only if 3/8 of the room was still taken. We could not close that case. Keeping them would refuse new series, and stored samples cannot stand in for an election, since they name no sender.

The charges were too low as well (IM1). With its copy in a checkpoint, a wait took 156 to 218 bytes and was charged 128, a target up to 360 for 320, and a job's count up to 41 for 32. They became 240, 624 and 42. A series stayed at 384, though its heap was 346 for a pair and 506 after four senders, and a checkpoint added 70 to 160:
charging for the worst would have refused over a third of the series that fit. Stores of 256 MiB that were filled with the worst peaked at 214 MiB.
This also showed that the test of a runaway had passed by one series. In batches of 100 it failed in 10 of 13 rooms near its own (11 of 14 before), for the runaway job's other metrics. In batches of 20 it held in all 13, and a second test showed that other jobs have room in batches of 100 too.
