# Let an HA sender join a target only on evidence, and give each series to one target until then

This replaces the sample of 16 hashes in [174](174-try-to-break-ha-rulings.md), and narrows [136](136-find-a-targets-labels.md).

## Problem, and how we knew

A sender joined another's target if they shared one sampled series, or merely a job and an instance. From then on all of its series there were dropped.
A sender that missed the sample was stored beside the other. No fault was needed for any of these, and each has a test in `internal/ingest` that failed first.

| Case | Before | Failing cases |
| --- | --- | --- |
| Two shards' rules share one series of a metric | One shard's other series were lost | 13 of 13 |
| Two sites have the same senders' names, and one has no `up`, or `honor_labels` | Its series went by the other's turns | 8 of 8 |
| An unrelated sender without an `up` | It lost three scrapes, or all if it shared a series | 5 of 5 |
| A standby sends one of 400 series | It was stored twice | 2 of 2 |
| A pair starts together | It read as both senders | 18 of 60 healthy stories at 15 s and 60 s, with the mends above in place |

## Options

Only the last was built. The others' costs are estimates.

| Option | Flaw |
| --- | --- |
| Ask a series' own shard before each drop | Each standby's write calls every shard, as in 0.1.0, which took twice the stores' CPU. A version that only the standby saw is not there, and would count twice. Nor can a sender tell its own samples from a twin's |
| List every series in the deciding shard | 80 bytes each, so 800 MB in one shard for a pair of 10 million |
| Store all of an unrelated sender, shared series too | A pair that is taken for unrelated counts everything twice |
| Answer 202, keep doubtful samples on the query node, and store them if they last | It would also settle the first row of the last table. But a 202 promises that samples are not stored, and query nodes would hold state |
| **List series only where no shared `up` vouches for the sender, and ask the shards only at first contact** | 80 bytes for each series without an `up`, and 8 in each claim for any series |

## Choice

A sender joins a target if it shares an `up` with the target's owner, or once both have sent the same set of series. Until then it has a target of its own, a *rival*.
Each rival has a *census*, and a series stays with the target that stored it first. So a wrong guess of "unrelated" stores no series twice, and nothing rests on a guess of "related".
A claim whose series all belong to a rival goes by that rival's turns, as a *guest*, so a partial standby still fills holes and takes over.
A target with an `up` has no census until it gets a rival, so the query node then probes the series' shards.

A series goes with an `up` only if they agree in every label that may be external. A label stops being that once a request has it on only some series, which real senders show at once.

A sender that joins just after another is held until they prove twins, or the first has been round its targets, or has been silent for 25 s.

| Wait for the first sender | Healthy stories that read as both |
| --- | --- |
| 5 s | 18 of 60 |
| Its round, if it has sent an `up`; and a run is young while its interval is unknown | 7 of the same 60 |
| Its round in any case, while it writes | 4 of 160, at 5 to 60 s |
| **And a first scrape just before the holder's is dropped, with all its own timestamps** | 0 of 210, at 5 to 30 s |

Without the bound of 25 s, a pair with two targets at a minute would be right too. But a client that writes once under each of two names would get 503 for 65 s, where it now gets one slow 204.

## What sends identical bytes

| One situation | The other | We choose |
| --- | --- | --- |
| A new standby, with no shared `up` yet, sees a version that lasts less than a scrape: `a{s}`, `b{s, y}`, `a{s}` | A shard's first results | Store `y`. The standby's queue is held meanwhile, so its next scrape cannot be awaited |
| A new pair: `a` scrapes target 1, `b` target 2, and then 25 s pass | Unrelated senders | Store both |
| Senders without `up` have had the same series for two scrapes, and then only the standby has a new one | A version, or the holder's queue is stuck | Drop it ([IX4](bug-IX4-what-only-the-standby-saw.md)), unless they differ in another target. To store it would double each flap of every such pair |
| Two sites have the same senders' names, and an exporter sets or overwrites the one label that tells them apart; or a request has one series | One site's series with that label | The nearest `up`. Otherwise each value of each label would be a target |

## Other mends, and what stays looser than in 0.1.0

| Case | Result |
| --- | --- |
| A takeover of three scrapes, over the promise, in 10 of 3,000 stories with reversed requests | A standby's newest scrapes looked like a new run, and waited for the preferred sender. A target's last holder now waits for nobody, which leaves 2 (seeds 1799 and 2603). In 2603 each sender has sent one scrape, as a pair with a longer interval would |
| One sender's equal outages of 10 minutes passed for the interval, which 0.1.0 had a test against | Steps of over 5 minutes need a second sender, if any has made a shorter one. The test is back. With no shorter step known, the bytes are those of that interval |
| A raised interval had 12 scrapes to settle, and a story 45 s and six scrapes | They have 4, and 30 s and six scrapes, as in 0.1.0 |
| A takeover starts 5 s or a scrape later than in 0.1.0, and a holder that fails every other scrape is deposed later | Unchanged, and within the promise. A turn reaches ahead so that steady writes wait for no log entry, and cannot be taken back |
| A standby gets 200 by OTLP | Unchanged. OTLP requires 200 of a full or partial success, and [its Go exporter has treated other codes as errors](https://github.com/open-telemetry/opentelemetry-go/pull/3707) |

## What failed

- Ending a round at any series' second sample. Timestamps of their own repeat every 10 s, and half of the stories divided their targets.
- A listing that lasted 80 s while the interval was unknown. At 4 minutes the two rivals then raced for each series.
- Taking the label of a lone series for a site's. A sparse series became a target, and lost a sample.

## Wrong guesses

Asking the shards seemed enough by itself. Once a sender's series is stored, the answer is "yes" whoever sent it.
