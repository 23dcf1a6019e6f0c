# No single clock may seal, expire or date anything

Each shard has [a clock of its own](043-give-each-shard-a-clock.md), which runs on its leader's monotonic time and never moves back. We took that to make wall clocks harmless. But monotonic clocks leap and stand still, a cold start must take the time from somewhere, and a query without a `time` still reads a wall clock.
[H9](bug-H9-let-query-nodes-bear-witness-to-the-time.md) has the cold start and what cannot be mended. [The essay on rules](essay-rule-state.md#when-the-clocks-go-back) has their part.

## Monotonic clocks are not steady

A leader's monotonic clock leapt 12 hours, its followers tracked it, and 10 of 22 samples expired early (H7). A process whose uptime makes a stride of over 5 s that its wall clock does not make now forgets the shards' time, and takes it from its peers. A store that is paused while its wall clock is set back
so serves one round trip later. The first version read the uptime once to check it and again to stamp an entry. A leap fitted between the two, and stopped the seal for good in one run of two (CX4).

Go's monotonic clock also stands still in a suspend. A machine that was suspended for 40 s and then cut off took itself for current, and answered without 20 of 30 samples (H13). Leases and ages now add the time that the kernel says was missed.
If a hypervisor stops every clock, nothing on the machine can tell. Only a quorum for each read could, and promise 4 rules that out.

## A clock that never moves back keeps its mistakes

After a restart with clocks 12 hours ahead, and their correction, samples inside retention stayed hidden (H8). Age now goes by the earlier of the shard's clock and the median wall clock, and the day before deletion passes only as fast as the slower one. Slow wall clocks so keep samples longer.

A store that died while all clocks were a year ahead left a report of a gap. With all clocks right again, `fanout status` still advised `--confirm-gap`, which hid 60 of 60 samples and sealed the next year (H10). Only stores in reach report gaps now, the command refuses one that ends in the future,
and each shard accepts a confirmation only as far as its own clocks show.

When two replicas restarted 10 minutes ahead while the third was cut off, the seal passed the true time (H20). A query node that has kept running now holds them to its copy of the shards' clock. [Entry 147](147-trust-a-clock-once-a-sender-agrees.md) later added the senders as a witness.

## The query node's "now"

37 ms after its clock was set back 3 minutes, a query node answered `/federate` with samples that were minutes old (CV3). Its clock was compared with the stores' only at each poll. A comparison now counts only while the wall clock has kept within 3 s of the monotonic one.
If none counts, a read waits up to 0.4 s for the next poll. It is not refused at once, since all clocks may have been set together.

Reading that fix turned up three more ways to the same wrong answer.

- The first store to answer after the jump decided, and the nearest store may share the node's machine and clock (GU4). Reads now wait for every store under lease, which takes up to 1.6 s if one has just fallen silent.
- With one of three stores down, the median of two was the greater. So a tie refused a clock that was ahead, and accepted one that was behind (GT1). A tie now counts against the clock either way, even against a right one.
- A read took its time first and had the clock checked later, and the clock could be set right in between (GT2). Such reads now take their time from `Watcher.Now`, which gives only a checked one. While no store is in reach, a query without `time` so gets 503 even if it does not parse.
