# Carry refusals between query nodes, and do not wait for one that has vanished

This adds to [146](146-hold-the-seal-for-refused-senders.md).

## Problem, and how we knew

Word of a 503 reached the leaders only through the stores. So a sender whose query node reached no store got only 503s, and the seal passed it. Entry 146 listed that as a cost, and relied on a balancer.
Reading the code for this entry found three more gaps:

- A balancer that works on connections, as a Kubernetes Service does, moves no connection that is open. A sender keeps its own through any number of 503s, so being unready did not move it.
- A node that had never heard a store had no copy of the shards' clock, and so did not even note its refusals.
- A write that failed because shard 0 could not be asked for the cluster's tenant counted as the sender's own fault, and held nothing.

## What cannot be had

Take a query node Q and its sender S, and two runs in which no other node hears from either after time T.

- In run A, their zone has lost power.
- In run B, they are only cut off, and S gets 503s.

The other nodes get the same messages in both, so they report the same seals. In A nobody is turned away, so by T plus the late window plus 40 s they must report a seal past T (P20).
So they do in B. When B's cut heals, S offers a sample from just after T. To store it would change a window that was reported as sealed (P17), so it is refused.
No protocol avoids that, since Q can neither acknowledge the sample (P38) nor get a bit out. What can be had is that the seal waits whenever a bit *can* get out, and that S leaves Q if it has anywhere to go.

## Options

Only those in bold were built.

| Option | Outcome |
| --- | --- |
| **Query nodes that share no store exchange the time of the last refusal** | Covers every cut that leaves a chain of query nodes and polled stores from Q to the leaders, whichever end of a link can dial. A whole cluster sends no such message |
| **A node that is unready, or misses a shard, closes each sender's connection with its reply** | The next try goes through the balancer again. That also helps where most query nodes are cut off together, and so stay ready. It costs a handshake for each failed try |
| The seal waits for any silent query node | Breaks P20 in run A, until an operator edits the topology |
| It waits until the senders that the silent node carried show up elsewhere | The same, whenever a sender dies with its zone, which is the usual case |
| It waits only if the node is silent, and not if its port refuses | A machine without power is silent too |
| It waits for as long as P20 allows | 35 of the 40 s are taken by [settling](145-report-only-a-settled-seal.md), so this adds 5 s to two hours |
| Q redirects S to a peer | The peer's address may not be one that S can use. Clients drop their password on a redirect to another host, and Prometheus drops its samples on the 401 |
| Q keeps the samples and backfills them later | A sealed window would change with no operator's act |
| Followers pass refusals to their leaders | Adds only a Q that reaches nothing but stores which no other query node reaches, while those still reach their peers. Built later, in [268](268-pass-refusals-between-stores.md) |

## Choice

The first two, and the alert `FanoutWritesFailing`, since the operator has a late window in which to act and no alert named this case. [The fault model](../docs/fault-model.md) states the rest.
One query node that is cut off from the stores can now hold the whole cluster's seal for as long as its senders try, which is what P21 asks.

## Wrong guesses

We first meant to send the refusal's age, which needs no clock. Each hop would take its delay off that age, so two nodes would renew one refusal for ever. It goes as a stamp, and a node without the shards' clock borrows its peer's.
