# The seal and the clocks

## In force

- [003](../003-seal-waits-for-every-shard.md) The seal waits for every shard, and catches up gradually
- [145](../145-report-only-a-settled-seal.md) Report only a seal that covers no young write
- [146](../146-hold-the-seal-for-refused-senders.md) Hold the seal still for every sender that got a 503
- [189](../189-carry-refusals-between-query-nodes.md) Carry refusals between query nodes, and do not wait for one that has vanished
- [268](../268-pass-refusals-between-stores.md) Pass refusals between stores too
- [190](../190-wait-for-a-current-seal-after-a-pause.md) After a pause, wait for the reports that bring a current seal
- [173](../173-try-to-break-pins-the-seal-and-marks.md) Go by what the seal goes by, and report it with its index
- [043](../043-give-each-shard-a-clock.md) Give each shard a clock that runs on monotonic time
- [147](../147-trust-a-clock-once-a-sender-agrees.md) After a cold start, trust the clock once a sender agrees with it
- [1270](../1270-hold-the-seal-on-evidence-of-a-backlog.md) Hold the seal on evidence of a backlog

## Replaced, wholly or in the main

- [042](../042-report-a-seal-late-and-bound-it.md) Report a seal only when every query node must respect it
- [1041](../1041-the-seal-beside-a-follower-that-has-stopped.md) Beside a follower that has stopped, the seal goes by the leader's

## What the bugs taught

- [The seal: how long to wait for senders, and when to report it](../essay-seal.md)
- [No single clock may seal, expire or date anything](../essay-clocks.md)
