# Making every query stop with its timeout

Go cannot stop a goroutine, so a query stops only where it looks at its context. At first only windows did. A query of 56 bytes held a query node's core long after its timeout (E7), and slow matchers kept the stores' cores until nothing else was answered (B5).
We used two remedies. Work that we control looks at the context. Work inside a library that cannot be interrupted is estimated from its text, and refused before it begins.

## Put the context where the work already goes

Adding a check to each loop would always miss one. So the memory account carries the context, and every reservation, new row and matched value fails once it has ended. That costs an atomic load for each row and operator. Long rows are evaluated 4,096 steps at a time. A computation for the cache has its own context, so it still outlives its client.

Some work reserves nothing. Ten wide histograms at 300 steps were encoded for over a second after the client had left (BY3), so the spool that every response passes now looks too.

A scan that cannot be stopped harms writes as well. It keeps flushed heads in memory, and the writer waits for that memory, so twenty slow matchers with `timeout=1s` stopped all writes on small stores (B4). A long timeout would still do that, so a writer that has waited a second now stops such scans. The query goes to another replica, or gets 429.

## Kernels

A stored series went to its kernel in one piece, and one series over a very long range held a core until it ended (B21). A worker that overruns is replaced, but only 64 times, or they would crowd out Raft's goroutines, so over 64 such reads held up rules until they timed out. Now the one that has run longest is stopped after a second, and is asked again
as if memory were short. A heavy read's worker, which was never replaced, now is after a second. In such a flood a rule still waits about a second for each 64 reads before it.

Cutting a series into pieces took three tries.

1. We cut only functions that read each window whole.
2. The others share work between windows, but fall back on reading each whole. Under a subquery of 1 ms, `stddev_over_time`, `sum_over_time` and `rate` held a core for minutes (EX4). They got pieces 64 times as large, at one more pass over a series' headers if its steps times its range pass six days.
3. Those pieces were 500 million reads of a sample, which is over a second (BY5). They are now 33 million, or 4 million where each window is read whole. `mad_over_time` had also held 9 MiB with nothing reserved, so a window's scratch is reserved first.

One case was simply a bad algorithm. Two steps of `quantile_over_time` over a subquery of 864,000 samples took over a minute, since each sample that entered the sorted window moved a third of the others (EX3). After 1,024 such moves the window is now sorted anew.

## Prometheus's engine

The engine looks at its context once for each series, and a series can have millions of windows, so a query of 65 bytes ignored its timeout (E8). We wrap each function over a range. But for an empty window the engine calls no function, and walks its last buffer again (BY6). It does ask the iterator for its error each time, and now gets the context's.

## Matching

Go cannot interrupt a match of a string. One value of 30 KB (B14), or a `label_replace` of 41 KB (E9), held a core past its timeout. Go can match through a reader, though, and ours ends with the context. We use it where the expression's size times the value's length passes 2^23, so nothing is refused and plain lists keep Prometheus's quick path.

That product was the wrong model for Prometheus's own matcher, which searches the value for a newline at each place where one of 256 listed values fits. A matcher of 64 bytes took over 20 s on one value of 60 KB (BX4). The estimate now counts that too.

## Parsing and planning

These run before there is anything to stop, so `CheckPatterns` and `checkCost` estimate them and refuse with 400.

| Text | What it took | Why |
| --- | --- | --- |
| Ranges that ignore case (B13) | over 45 s to parse; another query planned for 35 s | The parser walks each range rune by rune. About a second's worth is refused |
| 2,000 `\S`, in 4 KB; 80 KB of groups (EX2) | 5.7 s on each node; 42 s | Prometheus prints each expression, at 2.6 ms for a class such as `[^/]`, and copies up to 256 listed values for each part. A query may have 400 negated classes |
| Matchers of 80, 140 and 190 KB (BX5) | 211 MiB with 19 reserved; 123 MiB; 87 s to parse | Go copies a class for every repeat, Prometheus lists values for each alternative, and the parser revisits a group's parts at each level |
| A query of 241 KB (E11) | half a minute to plan | The printer copies an operand's text for each level above it. Over 512 MiB of copies is refused: some 400 nested joins, or 30 round a matcher of 250 KB |

Digests in place of printed text would have mended the cache's keys, but not the names in statistics and `explain`. Two algorithms of our own were just slow. A cubic walk below `histogram_count` took 11 s for 2 KB, and is now quadratic.
A quadratic merge of label names held a store for over 10 s on a query of 25 KB (E10), and is now linear.

The estimate is a model of two libraries, and may miss another way. The slowest text that we found to pass it, a list of 690 ever longer values, takes 2 to 4 s.
