# Report only a seal that covers no young write

This replaces the seal bound of [042](042-report-a-seal-late-and-bound-it.md).

## Problem, and how we knew

Each query node kept a bound on the seals that any other might have reported, from leaders, from its peers and from replicas' clocks. Two known tests showed
its limits. A query node that was added beyond a cut could be contradicted (H14). A last replica refused every range across the seal while a query node was down (Q18).
Both come from having to know what all query nodes have said.

## Options

A replica answers an unsealed window only while it is at most 30 s behind. So it is enough that no reported seal covers a write younger than that. Only the last option was built.

| Option | Outcome |
| --- | --- |
| Report the seal less 35 s | Wrong. The seal leaps when the late window is shortened, and runs fast after an outage |
| Report the seal as it stood 35 s ago, kept by query nodes | Safe, but a node that has just started has no header for 35 s |
| The same, kept by the shard | Safe. Every header is 35 s later, even if nobody has written near the seal for hours |
| Stop short of young writes, by the feed's changes | Needs no new state. But a change is up to 15 s wide, so the header could be 50 s late, where 40 s are promised |
| **Stop short of young writes, kept by the shard** | The header is in step unless a sender writes within 35 s of the seal. The list has at most 140 items |

## Choice

Each shard keeps the oldest sample time of its recent writes, in its checkpoint, and reports the seal less those. The 35 s are 30 s of lag, 1.6 s of lease and 3 s of skew.
Age is counted in strides between stamps of at most 5 s, so that a clock which an operator sets forward ages nothing.

It deleted the ledger, loans, ceilings, strangers, the call between query nodes, half of `Demand`, the wait of queries after a leap, and the rule that a shorter late window waits for every replica.

With `--late-window 30s --series 300 --rate 40`, seed 1 and one run each, `seal-minority` and `seal-survivor` held, with 60 and 33 questions about sealed samples that the minority had missed.
The checker no longer excuses a refusal across the seal. With the seal reported at once, `minority` broke *repeatable* 223 times.

It would reopen if a replica, a cache or a pinned read could ever be over 30 s behind.

## Wrong guesses

We expected every test that waits for a seal to take 35 s longer. Only those do that wait for it to pass their own write. The checker aimed its writes by the header, which would no longer
have been where the shards refuse, so it now aims at both.
