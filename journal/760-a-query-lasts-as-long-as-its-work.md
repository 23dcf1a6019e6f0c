# A query lasts as long as its work

## Problem, and how we knew

A computation of aligned steps belongs to the cache, and goes on when its client leaves. The list of running queries, the limit on them, the costs and the slow-query log all belonged to the HTTP request.
So the dearest queries, those that time out, were in none of them. A model that tried the page saw Usage show 19 of the stores' 400 s of CPU.
In the script for it (US1), the stores spent 15 s after the client had left, nothing was listed, and the dashboard's cost was 0.0 s.

Two more gaps were of the same kind. A failed query returned no statistics, so it was free. And a cost was known only from a store's reply, which a fragment that is cancelled after two minutes never gets.

## Options

| For | Option | Verdict |
| --- | --- | --- |
| the lifetime | End a computation with its client | It breaks promise 8: a cold cache could not fill |
| | List flights beside requests | Not tried. One query has nested flights, and would take several of its tenant's places |
| | One record for the read, which its flights hold | **Chosen** |
| the owner | It lists, limits and charges by itself | Not tried. The limit is by node, so a client would pass it by hanging up, and the log of the node that was asked would still say 0 |
| | Keep the call to the owner open | Not tried. The end of that call is how the owner learns that the work may go last |
| | Follow a call that ended without a bill by a second one | **Chosen.** An answer needs no further message |
| the cost | The price of the fragments that replied | It is 0 for one that is cancelled |
| | The time that a fragment was out | Not tried. It would charge for the queue |
| | Stores measure their slices, tell that in replies, and remember it for calls that had none | **Chosen** |

A slice's time comes from its thread's clock, which takes about 2 µs for a slice of a millisecond. A read that is run where it arrives is too short for that, and goes by the wall clock.

## Result

| Case, on three shared cores | The stores' CPU, by the kernel | Charged before | Charged now |
| --- | --- | --- | --- |
| The script: six stores, and the client leaves after 0.5 s | 15 s | 0.0 s | 14.1 s |
| `TestAQueryThatOutlastsItsClientIsListedLimitedCancelledAndCharged`: three stores, timed out and then cancelled, four times | 1.84 to 1.93 s | | 1.61 to 1.71 s |

The kernel's figure also has the stores' heartbeats and polls.

## What failed

At first a slice's time was its wall time, less the share that the kernel says threads have lately waited for cores. That needs no system call, and gave the figures above.
Under load it charged half. Our guess is that much of a thread's wait comes when it wakes, outside any slice. These are single runs of 12 s on `small`, with three stores, two query nodes and the clients on three cores of a busy machine.
The heavy queries' windows were made longer between the two columns.

| Load | Charged, of the stores' CPU: by the wait | By the thread's clock |
| --- | --- | --- |
| Six clients, light ranges | 7.7 of 16.2 s | 13.0 of 15.7 s |
| Three clients, heavy ranges | 14.3 of 29.2 s | 29.2 of 30.9 s |
| The same, hanging up within 0.6 s | 15.5 of 29.5 s | 37.0 of 39.4 s |
| The same, with a query node paused for 4 s | 11.2 of 20.3 s | 30.3 of 32.3 s |
| The same, with an operator who cancels on both nodes | | 26.9 of 29.1 s |

Each time, both nodes' lists were empty within 3 s of the last request.

## What it leaves out

- `cpuSeconds` in `stats=all` is still the price, which budgets and `explain` go by.
- A store's time for messages is not in its slices, so the smallest reads are charged less than they cost.
- A request that was answered gives up its tenant's place at once, though a step may still be refreshed ahead for it. Otherwise a client that asks one query after another could be refused under a limit of 1.
- Cancelling does not take a computation from other requests that wait for it. They would each begin it again.

## The checker that called right answers wrong

With `--writes long`, a [receipt](166-check-answers-by-receipts.md) covered every series between its first and its last, also the families that were not sent (LB1). It needed no overload.
On `small`, with `--mix people --rate 60 --rule-rate 10 --writes long --seed 7` for 60 s, 11 of 515 answers were called wrong, all of app metrics. With the families in the receipt, 0 of 515 were.
A receipt still holds an answer to every sample that it did carry: `TestReceiptsTellExactlyWhatAStalledSenderGotThrough` compares the two, series by series.
