# During an upgrade, an answer is the query node's own

## Problem, and how we knew

The handshake carried the evaluator's version, so that no answer could be half of one release and half of another. Every fix to a function, and every upgrade of Prometheus,
therefore needed all nodes stopped. The version had reached 7 by the first release.

## Options

| Option | Verdict |
| --- | --- |
| Keep it in the handshake | A full stop for most releases |
| Give the old answer until the upgrade is finished | Not built. It is the only way to keep all nodes' bytes equal meanwhile. But a binary links one Prometheus, so it often cannot give the old answer |
| A store declines a fragment that it would evaluate differently | Not enough alone. While zones differ, one release has a single zone, and a kill there leaves its query nodes no replica. No order of restarts avoids that |
| Also forward such a query to a query node of the other release | Not built. It needs both kinds of query node alive, and one node would give both answers |
| **Also let the query node evaluate raw samples** | Chosen. The plan that leaves a whole query to Prometheus's engine was there already |

## Choice

A fragment carries the range of evaluator versions that its sender knows to agree on it. A store inside that range compares two numbers. Only a newer store
decodes the program, since only it knows what has changed since. A version that lists no operators is taken to change all of them, so forgetting the list is safe.

Caches need no key for this. A process has one evaluator, cache files name their build, and query nodes of different builds decline to work for each other.

The fault `upgrade` passed with 6 stores and with 18, at 300 series. On 6, all 1,008 probes of the changed function were each their node's own answer. It also passed with a next
release that listed no operators, so that every fragment was declined: 9,000 answers, the slowest in 1.4 s. Seven planted flaws were each caught, two of them in this mechanism.

It costs three things, all only while builds differ. Old and new query nodes disagree on a changed query. The engine may round a sum differently, so its results are not cached.
And a query that is too large to read raw gets a 503 while its release has no replica of some shard. That would be the reason to build forwarding.

## What failed

One run of the fault broke the rule *writable* with a 403. The fault had started an old query node, to see it refused, without `--enable-backfill`. It now passes the flag.

## Wrong guesses

We first thought that the fallback made the order of restarts free. It does for small queries. For large ones, query nodes must be replaced after the first zone and before the last.
