# Leaders and slow links

## In force

- [850](../850-replace-a-leader-between-ticks.md) Replace a silent leader between ticks, on the followers' own evidence
- [193](../193-let-only-a-ready-replica-lead.md) Let only a replica that is ready lead
- [358](../358-lead-where-the-loop-wakes-promptly.md) Lead where the event loop wakes promptly
- [104](../104-give-way-to-a-quicker-disk.md) Hand the lead to a much quicker disk, and lend seal bounds between query nodes
- [022](../022-depose-a-leader-that-limps.md) Depose a leader that limps, and test the checker with planted bugs
- [023](../023-hedge-writes-and-give-way-sooner.md) Hedge writes, and have a leader on bad links give way sooner
- [024](../024-ask-the-kernel-who-is-slow.md) Ask the kernel whether the link or the process is slow
- [198](../198-keep-syncs-on-the-event-loop-for-now.md) Keep syncs on the event loop, for now
- [852](../852-acknowledge-before-the-next-sync.md) Acknowledge what a slow sync has saved before the next begins
- [380](../380-repeat-a-handover.md) Repeat a handover whose messages are dropped
- [912](../912-count-a-hung-disk-and-a-flapping-link.md) Count a hung disk and a flapping link as a node's own faults
- [078](../078-one-account-of-a-peers-health.md) Keep one account of a peer's health

## Replaced, wholly or in the main

- [194](../194-replace-a-leader-that-answers-no-ping.md) Replace a leader that answers no ping

## What the bugs taught

- [When a leader should give way](../essay-slow-leaders.md)
- [A link that is slow, but never silent](../essay-clogged-links.md)
