# Where queries took memory that they had not reserved

A node keeps under its limit because every request [reserves before it allocates](047-reserve-before-allocating.md). Nearly every breach was a *product*: each input was reserved, and the result had the size of one times the other. Tests now weigh the live heap against the reservations, first for chosen queries (`TestAQueryHoldsLittleMoreThanItReserves`) and then for generated requests (`TestRequestsHoldWhatTheyReserveAndStopWithTheirClients`), which found six more bugs.

## Products

| The product | What it took | Fix |
| --- | --- | --- |
| Series times steps, when the parts of a range are joined (B1) | `sum by (pod)` over a week of 14,000 short-lived pods: 1,316 of 1,024 MiB | The join unites the labels first, and reserves all rows before it makes one |
| The same, in refreshing a cached panel whose newest step has 100,000 new series (Q2) | over 3 GiB | No entry is built that is too large to keep. A value that does not fit is computed without the cache, which can stream |
| Annotations times steps under `@`, and rows times names that `on` or `group_left` repeats (B3, B10) | a query node over 1,280 of 1,024 MiB, and a store 1,134 | Repeated names count once, and annotations take an account |
| Operands or new series times steps, in Prometheus's engine (B11) | 40 operands: 1,280 of 1,024 MiB. `count_values`: 320 of 256 | Two series are reserved for each operand, and a hook reserves each new one |
| Series times buckets, when a join in the engine gives a histogram to every series (BY4) | 235 MiB with 57 reserved | A hook reserves that before each step, even for series that find no match |
| A series' labels, escaped into one buffer (B12) | 1,396 of 1,024 MiB, for 760 bytes of query | The encoder flushes inside a label |
| Groups times instructions, in Go's matcher (B2) | a `label_replace` with 12,000 groups took all three stores past their limit | A product over 2^20 gets 400, so a list of 100 KB may have about ten groups. Below that, each unit reserves 32 bytes |
| Labels times 64 bytes, in a remote read (BV2) | 30 reads of 300 series with 250 labels: 191 of 128 MiB | Each series reserves for its labels |
| Matchers times a rule's text, in the search for rules to fuse (BX8) | over 500 MiB for 2,400 matchers | Only the first 16 matchers are tried |

Streamed remote read also made one frame of a series however long, held it twice, and reserved neither, though Prometheus's client refuses a frame of over 50 MB (QU3). A series is now cut at that size. Prometheus's server cuts at 1 MiB, but its client returns each frame as a series of its own, so we cut no sooner than we must.

The budget for transfer had a gap of the same kind. Only stages that are sized first were charged, so with `--max-query-transfer 1KiB` a query that moved over 128 KiB got 200 (CY3). Small stages are now charged what they moved.

## A small slice keeps a large array alive

120 short queries took a node to 1,550 of 1,024 MiB while the cache reported 14 (Q8). A short entry's rows were slices of a long one that had been replaced. The cache now keeps a copy.

A label builder's result has the capacity of the labels that it began with. `quantile by (i)` over 100 series with a label of 20 kB, at 10,000 steps in Prometheus's engine, took 4 GiB of a 256 MiB node with 69 MiB reserved (BY1). A result that is much shorter is now copied.

## Who gets the last bytes

A pool that holds its limit can still be held by the wrong requests. Any small account, under 1/128 of the pool, could take its last byte.

- 190 unfinished forms held the whole pool for a minute, so that queries got 429, writes 503, and a rule failed (B7). Bodies that wait for their clients now share a bound, and the oldest are cut off. Clients' reads cannot take the last 1/64. A reservation also compares before it adds, since a large refusal could fail a small one meanwhile.
- 60 unread replies held 377 of 512 MiB, and an idle node refused a query (B8). All replies now share a sixteenth, and the rest go to disk. Those under 32 KiB have 1/64 more, so that a full disk does not fail them.
- Those two fixes narrowed the margin, and beside 200 connections of pipelined range queries `count(up)` got 429 (B9). Range queries and look-ups are now refused once the pool is 15/16 full, however small they are.
- Only small writes fit in what reads must leave. Beside 150 clients of instant queries, on a node of 256 MiB, four of five writes of 10,000 series got 503 (BX7). For 5 s after a write has found no room, all but the smallest reads now keep to half of the pool. The first write may still have to be sent again.
