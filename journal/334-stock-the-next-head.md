# Allocate a large head's memory before its cut

## Problem, and how we knew

On `full`, a write's p99 was 630 to 710 ms with no fault, while the median batch took under 25 ms. A request waits for all 402 shards, so the slowest batch of each round sets its time.
The stores' own timers blamed applying: in 157 s, 120 stores had 55 entries of over 250 ms, and no sync or wake-up of that length. They were spread evenly over the stores, about as often as cuts.
The profiles showed lumps of 130 to 150 ms in `mapped.Allocate`. Slots are in the order of a block, so the first entry after a cut touches all of the new head's 23 huge pages, and the kernel must find and clear each.

## Options

| Option | |
| --- | --- |
| Small pages, touched as they are needed | It spreads the wait over a scrape, but every later sample walks the page tables. Not built |
| Keep a flushed head's slabs for the next | Heads would always take twice their memory. Not built |
| **Let the cut wait until a goroutine has allocated them** | The memory is reserved a moment sooner. A cut that is forced, or short of memory, does not wait |

In `BenchmarkFirstEntryAfterACut`, in turn on a busy machine, a cut and the entry after it took 64, 104 and 129 ms before, and 13, 13 and 15 ms after. What is left is putting the series in order.
