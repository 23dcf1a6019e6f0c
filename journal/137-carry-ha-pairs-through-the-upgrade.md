# Carry HA pairs through the upgrade with frozen elections

## Problem, and how we knew

Version 1 kept an election for each series, on that series' shard. The rulings ([135](135-rule-on-whole-scrapes.md)) of a group are on one shard, which has only some of its series.
With an empty book, whichever sender returns first would win, its backlog would be stored beside the other's samples, and nothing would sweep.

## Options

| Option | Result |
| --- | --- |
| Start afresh | Not built: it counts twice for as long as the standby was behind |
| Convert elections into turns | Not built: the deciding shard lacks small targets, and asking the others would put calls between shards into a migration |
| **Inherit the senders' order, and let the frozen elections guard the old times** | Below |

## Choice

At its first entry of version 2, a shard ranks the senders that its own elections know, by how many series each held. A standby is then put off for 10 s as after any outage, and gets
no turn around the end of the old samples. Every shard keeps its elections unchanged until those samples are sealed, and drops a kept sample that lies among another sender's old ones.
A target that goes on under a sender that did not hold all its series is swept once.

Two real Prometheus servers, with four queues each and labels that flap, wrote through an upgrade with 15 s of downtime. Over the 70 s around it, Fanout had exactly the first server's
samples, about 5,700, in six runs of six.

A group so small that its deciding shard has none of its series inherits no order. It may change hands once, with a gap as at any takeover, and nothing is stored twice.

`TestLogsOfVersion1ReplayAsThatReleaseAppliedThem` replaces the elections' own tests. Its eight logs were written by the story generators of `f3fbc21`'s `store/shard`, and hold hashes of the
refusals, samples and elections that this commit made of them.

## What failed

- **Not putting off a standby that is alone at a target.** After the upgrade it is alone at all of them. One real run in five changed hands twice, and lacked 2,657 of the first server's 5,741 samples.
