# Let senders take turns

## Problem, and how we knew

Each shard's queue served writes in order of arrival, and a full router refused all alike (N4). Beside 150 queues of new series, with the stores on two cores,
7 of another job's 9 small writes failed or took over 5 s, and a rule of 5 s fell 50 s behind.

The best that a small write can do is to wait for the batch in flight, and then for its own.

## Options

| Who takes turns | Why not |
| --- | --- |
| Connections | A Prometheus that is behind opens 50 |
| Addresses | Behind a balancer, all senders have one |
| Small requests first | A timely sender's batches are as large as a runaway's |
| **An address and a job; and one address's backlog** | A job whose `job` label explodes gets many turns |

Only the last was built.

## Choice

A request gets a tag by self-clocked fair queueing, once for the whole node. Every shard serves the lowest tags first, so the parts of a request leave together. The results of rules go before all.
The middle sample names the request's job and age, so a job is charged as often as it has a share in mixed requests, at no cost for each sample.

Once waiting samples hold half of the pool, only flows over their share get 503. The others may fill five eighths.

Order was not enough. A batch of 1 MB has 10,000 new series, which take those stores seconds. So a batch is cut at 1,000 series that the leader has called unknown.
We did not size batches by their time: on stores that reads overload, time says nothing of size, and batches would shrink just when writes are behind.

| New series in a batch | The other job's slowest write | The 5 s rule was behind by |
| --- | --- | --- |
| 2,000, with a second cluster on the same cores | 6.8 s | 12 s |
| 2,000 | 2.3 s | 7 s |
| **1,000** | **0.9 s** | **6 s** |

Each is one run on a shared machine. The last also has fewer handovers ([193](193-let-only-a-ready-replica-lead.md)). The runaway got as much stored in each: 615 to 637 requests.

## Wrong guesses

The reproduction still showed a rule 37 s behind, and we looked for a second queue. Rules now run 30 s behind by default, and the script is older than that. It needs `--rule-query-offset 0s`.

## What stays

Turns are taken on each query node. A store takes one batch at a time from each node, in order of arrival. Within one Prometheus, a runaway job shares its queues with all other jobs.
