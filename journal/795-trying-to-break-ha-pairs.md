# Trying to break HA pairs on a real cluster

**Problem, and how we knew.** The [rule for HA groups](700-the-rule-for-ha-groups.md) was new, and had been judged by its own model on drawn senders. A model that wrote none of it tested it as a user, for half an hour.

## What ran

`fanout up` had 6 stores, 2 query nodes, `--tenants` and `--late-window 30s`, on 3 cores. A pair of Prometheus 2.42 and a pair of vmagent scraped ten targets, at 5, 15 and 60 s.
Those had counters, states, churn, summaries, both kinds of histograms and exemplars, and Prometheus had recording and alerting rules. A third tenant got Prometheus's bytes with the second sender's `le` and `quantile` spelled as Prometheus 3 does.
A fourth had 15,000 paired series as load, in run 1 for its second half. A proxy recorded every request and its status. The harness was a sketch, and is not kept.

Every few seconds a checker compared each sender's copies with the record, and the merged samples and markers with `pairstest.Cluster`. It compared 39 expressions on both query nodes with Prometheus's engine over that model.
Those included joins with unpaired series, also on `le` and `quantile`. It also compared all behind the seal with its last reading. Cached steps after the seal only had to be right within 27 s.

| Run | Builds | Senders | Cluster | Cached, uncached answers | Differences |
| --- | --- | --- | --- | --- | --- |
| 1, 15 minutes | `c46e939d`, then `075bda34` | failed scrapes, cuts of 22 and 85 s, restarts, kills of the leader | a killed store and query node, a restart, a deletion, growth to 21 stores and 28 shards | 8,708, 3,131 | 0 |
| 2, 8 minutes | with the fixes of PT1 to PT3, then of PT4 too | the first 8 minutes of the same | a restart, growth to 12 stores and 8 shards, a killed store | 7,371, 2,646 | 0 |

A restored backup equalled the model in all 145,757 merged samples. So did an import into another cluster for the two tenants of Prometheus. For vmagent that comparison could not leave out the samples that had got 400, and the differences that were read were at those times.
Counters fell only when the exporter restarted. The longest gaps were 37 s at 15 s scrapes and 124 s at 60 s, within 30 s and two scrapes.
Single trials found nothing wrong in a tenant's limit on series, look-ups, federation, `status/tsdb`, OTLP, exemplars, Fanout's own rules, or a native histogram's reset within a takeover.

## What was wrong

The stores never differed from the model. Three of the four bugs were in the rule itself, so only the manual could judge them. All four are fixed.

| Id | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| PT1 | In a healthy pair with intervals of a minute, an alert or a whole quantile vanished for 35 s after its first sample | A standby's stand-in was taken for an overdue marker | No marker ends a series while neither copy has a pace | `TestAStandInEndsNoNewSeriesOfTheLeader` |
| PT2 | `count(sum without () (...))` over a sender's copies and a rule's result with the replica label was 80, not 40 | Those are on different shards, and the groups were not merged | The query node merges them | `TestNoShortCutMistakesTheCopiesOfOneSender` |
| PT3 | In 34 of about 2,000 drawn takeovers, all at 60 or 120 s, both spellings of a quantile showed, or neither | [A stand-in](711-stand-ins-for-the-other-spelling-of-a-quantile.md) had only markers, so it had no pace and never became overdue | It has a 1 for each sample, and ranks as the other spelling of `le` does. None of the 34 is left | `TestAQuantileChangesItsSpellingWhenABucketDoes` |
| PT4 | An import of a sender's own blocks took a metric from 993 samples to 807, with new holes of up to 105 s | No copy showed between two samples without a sender up to 130 s apart, so two filled holes hid all between them | Copies that have lasted there stay. The same import gives 1,002 samples, and both senders' 1,016 | `TestScenes` |

Deleting a quantile also left its stand-ins, which [711](711-stand-ins-for-the-other-spelling-of-a-quantile.md) now covers.

| Option for PT4 | Result |
| --- | --- |
| Always show the copies between two such samples | Not built. A backfill would alternate with the samples that it replaces |
| Keep them if the last holder has lasted | No sample was lost. But a stale marker between two holes still was, and a state counted twice for 80 s |
| **Keep them if any holder has lasted, or has ended the series for as long** | That state counts once. A pair's samples within 10 s after a filled hole stay hidden, and so do one or two between two holes |

**Known limits that showed.** A rule's result counted twice for up to 170 s after a standby's restart (HZ5), and for 50 s in a healthy pair that saw a change far apart (NF6).
States and both spellings of a quantile counted twice for up to 27 s where the leader's requests were refused as too late (K4). Where neither sender had sent a marker, an ended series showed for minutes, as in one Prometheus.

**Wrong guesses.** We expected differences in the cache, in splits and in the seal, and found none. We expected a native histogram's hint of "no reset" to hide a reset in a takeover, and it did not.

**Not tried.** A real Prometheus 3, remote write 2.0, three senders, skewed clocks, the shards' own limits on series, an upgrade, and histories long enough for tables of cells or retention.
