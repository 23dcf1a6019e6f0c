# Overload and memory

## In force

- [108](../108-admit-work-on-the-query-node.md) Admit work on the query node, by a window that the stores' delay opens and closes
- [1010](../1010-give-a-query-node-spare-threads.md) Give a query node spare threads, and writes a turn for each core
- [1011](../1011-take-shared-locks-off-a-reads-way.md) Take shared locks off a read's way, and let small replies wait for no core
- [206](../206-refuse-by-one-rule.md) Refuse a read if its expected wait is over one of three bounds
- [110](../110-keep-a-stores-queue-short-and-dull.md) Give each class of read a fixed share of a store, and keep the rests
- [072](../072-one-fair-queue-on-each-store.md) Keep one fair queue, on each store
- [207](../207-run-as-many-reads-as-a-store-gets-cores.md) Run only as many reads at once as a store really gets cores
- [073](../073-rest-when-the-kernel-keeps-threads-waiting.md) Let expensive work rest when the kernel keeps threads waiting
- [116](../116-let-a-surge-end-with-its-cause.md) Let a surge end with its cause, and let admission learn of memory
- [292](../292-wait-for-a-cold-backlog.md) Judge a cold cache's backlog over all classes
- [367](../367-let-small-reads-pass-a-dashboard.md) Let small reads pass a whole dashboard of large refreshes
- [366](../366-relieve-a-slow-query-node.md) Relieve a query node that is short of cores
- [369](../369-leave-a-cold-caches-bounds.md) Leave a cold cache's bounds and shares as they are
- [911](../911-close-the-windows-of-late-sites.md) Close the windows of late sites
- [760](../760-a-query-lasts-as-long-as-its-work.md) A query is listed, limited and charged for as long as its work lasts
- [047](../047-reserve-before-allocating.md) Reserve before allocating, and keep what grows with a shard's series in files
- [117](../117-hold-the-memory-limit-on-a-busy-machine.md) Reserve a query's nesting, and collect before promised memory passes the limit
- [164](../164-small-shares-and-exploding-labels.md) Memory that is fixed for each shard, or grows with each value, is now bounded
- [1261](../1261-keep-reads-from-the-feeds-lock.md) Keep a pile of reads from the feed's lock

## Replaced, wholly or in the main

- [026](../026-one-queue-for-heavy-scans.md) Queue heavy scans in one place, the most awaited first
- [035](../035-let-short-scans-take-turns.md) Let the short scans of a rollover take turns
- [090](../090-the-stand-in-does-not-yet-start-from-cold.md) Leave the rests as they are until the stand-in starts from cold

## Measurements, audits and attempts

- [920](../920-why-day-fails-on-300-stores.md) Why `day` fails on 300 stores of one machine
- [020](../020-bottlenecks-in-order.md) The main benchmark's bottlenecks, in the order met

## What the bugs taught

- [Telling an overload from what looks like one](../essay-admission.md)
- [Where queries took memory that they had not reserved](../essay-memory.md)
- [Making every query stop with its timeout](../essay-stopping-work.md)
