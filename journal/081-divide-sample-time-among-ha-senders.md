# Divide sample time among an HA group's senders

Replaced by [095](095-elect-a-sender-for-each-series.md).

## Problem, and how we knew

Most teams scrape every target twice. Fanout stored both senders' samples, so with real Prometheus servers a rate of 32 read 64 if they had a replica label, and up
to 385 if they had none. One sender must be kept at a time, by every query node and replica alike. The other must take over within 30 s, with no false counter reset, and not flap.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Store both, and merge when reading | twice the disk and twice every scan; an answer would depend on a heuristic, not on the samples |
| Elect a sender for each series, in its shard | the standby's samples would travel and be logged, and every series needs state in each checkpoint. Series would split between the senders, so that both always get 202 |
| Elect a sender in each shard, for each group | the same traffic, and the same split between shards |
| One election, and query nodes cache who is elected *now* | two nodes disagree until their caches expire. A deposed sender's buffer, or a resend, is judged by when it arrives, so samples interleave |
| **One election, which divides sample time** | |

## Choice

The shard that a group's name hashes to keeps its *tenures*: this sender's samples count from this time through that. A tenure is never taken back. So whatever a query
node has heard stays true, a cache needs no expiry, and no clock of a query node matters. A late or resent sample gets the ruling that it would have got on time. The other shards know nothing of HA.

Each request carries a claim for each sender, in the batch that goes to that shard anyway. A tenure reaches 10 s past the sender's newest sample, so a request seldom has to wait for
the ruling first. The standby's samples are dropped on the query node, before they are hashed.

| Rule | Without it |
| --- | --- |
| 5 s lie between two tenures | a scrape reads its counters after its timestamp, so the new sender's first value can be below the old one's last. With the gap planted as 0, `ha-pairs` fails with "the counter falls" |
| The standby takes over after 15 s of silence | 30 s would break the promise, and Prometheus alone may pause for 13 s: a request that times out, and its longest wait between tries |
| A known standby must be heard twice in that silence | a pair with one target and an interval of a minute would change hands at every scrape |
| A standby that is behind, or that finds a shard down, gets 503 for 10 s | after any outage, whichever sender retried first would win, and 15 s that the elected sender still had would be lost |
| A sample that is too new is refused before it counts in a claim | one bad timestamp would keep the standby out until then |

Stale markers need no rule. The standby's are dropped. The elected sender's lie in its own tenure, so they end a series only until the successor's first sample.

The seal needs none either. A returning sender's buffer is stored as far as its tenure reaches, unless that is sealed, in which case it gets the usual 400.

A takeover leaves a gap of 15 s, and up to the sender's batching delay and two scrapes more. At a 15 s interval the worst case is therefore 50 s by arithmetic, 5 s over the aim
of 30 s and one scrape; at 10 s or less it is within it. A sender that lags stays elected, so if it then dies, what it had not sent is lost. A request that is only partly stored gets 202.

**Two senders with no label** cannot be told apart by address behind a load balancer. But their samples have a rhythm: a short gap and a long one take turns. Each log entry probes one
series for three such periods, which took 0.3% of the stores' time. It misses senders whose offsets are within 5% of half an interval apart, and series of native histograms.
Senders with the very same timestamps show as conflicts.

## What failed

Nothing that was built.

## Wrong guesses

- It seemed safer to count only a sender that makes progress as alive. But one shard that is down stops the elected sender and not the standby, whose samples go nowhere. They would have changed places, and dropped their buffers in turn.
