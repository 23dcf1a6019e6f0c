# Believe no byte from a disk until it is verified

A shard's files are mapped into memory. At first the index was verified when it was opened, and each page of a block once for as long as it stayed mapped. That assumes that a page which was right stays right,
but the kernel may drop the page and read it again at any time. This essay follows three attempts to close that gap, and what each cost.

## One bit could spread to every replica

A bit that flipped in a page that had been read before gave a 200 with a wrong sum (D2). In the index it was worse (D1). One flipped bit on a running leader gave a series a second id. Entries name series by id, and nothing checked
that replicas agree on ids, so the followers stored acknowledged samples under other labels. The repair then copied their files over the leader's.

The index was made to prove itself. A segment stores each digest mixed with its id, so a hit is checked on the very values that it loaded. A miss is repeated on verified copies, a merge proves each series by its digest, and each
span has its own check. Each entry with records also carries a hash of its leader's numbering. A replica with another numbering stores nothing of the entry, and is replaced. That costs about 10 bytes an entry, and 4 bytes a series on disk.

The hash has a dangerous side: if a leader alone numbered series wrongly and then restarted, every replica would refuse its entries, and the shard would stop. A test showed that a leader did go on making entries between finding
damage and its group's hearing of it (DX10). Now `prepare` verifies its view, and `Apply` reports damage before it shows a new numbering.

## First attempt: verify in place, before and after

Each read verified its sectors before and after using them. Checksums covered 4 KiB in place of 16, which is 0.1% of a file. Once any read had met damage, no other read of those contents was believed, and no checkpoint was written.
This is the processor time on one core of a busy machine, the better of two runs (one for some):

| Benchmark | Before | After |
| --- | --- | --- |
| `Fragment/wide_1`, ns a series | 131 | 184 |
| `Fragment/narrow_1`, ns a series | 828 | 1,240 |
| `Fragment`, all 13 | | 0.9 to 2.2 times, 1.4 in the middle |
| `Pass/grid/1_at_once`, ns a point | 7.6 | 11.0 |
| `Pass`, all 6 | | 1.4 to 1.6 times |
| `RecentSteps/rate/1x0s/0m_ago`, ns a series | 124 | 204 |
| `RecentSteps`, all 17 | | 1.1 to 2.1 times |
| `Lookup` with prefetch, as writes use it, ns a key | 172 | 173 |
| `Apply` | | no change beyond the noise |

It was also wrong, twice. A scan that borrowed the rows of an equal scan verified only the sectors that it had read itself (DX11), so we had it verify the lender's too. And a bit could flip after the first check, be used, and be right again
by the second (DX3). No number of checks in place can see that.

## Second attempt: private mappings

We mapped files privately, and wrote to each page so that the kernel made a copy. That held as much memory as a scan read, and took 1.5 to 3.4 times as long.

## What stayed: use only verified copies

A sector is copied, the copy is verified once, and only the copy is used. The second check and the record of what each view had read were deleted. Labels and postings share a fixed number of copies, in 1/32 of the memory limit.
A copy never changes, and an evicted one is left to the garbage collector, so no pointer can go stale. A block's tables are copied 64 bytes at a time. Chunks and cells go through a buffer that each reader has for each block. A first version sorted a list of series through the
shared copies, which took 11 times as long when the rows did not fit, so it now sorts stretches of copied rows.

These are the best of two to four runs, which differed by 15% or more. The last three rows are from a throwaway benchmark of 400,000 series.

| | `6a3ff02`, in place | Copies | With room for 4 MiB of copies |
| --- | --- | --- | --- |
| `Fragment/wide_1`, ns a series | 199 | 192 | |
| `Fragment`, all 13 | | 0.93 to 1.15 times, 0.97 in the middle | |
| `Pass`, one at once | | 0.84 to 0.91 times | |
| A late sample's labels, by id and at random, µs | 6.5, 6.1 | 1.5, 2.2 | 1.8, 4.9 |
| A sample that fills a gap, by id and at random, µs | 5.5, 6.3 | 1.5, 3.6 | 1.9, 7.3 |
| A list of all series, ms | 416 | 214 | 241 |

A query now holds the encoded window of the series that it is reading, and about 16 KiB for each block in its range. A month of a histogram with 100 busy buckets needs 21 MiB, against 2 to 3 before. A label whose sector has no copy costs
about 2 µs and 4 KiB of garbage. Damage behind a sound copy is found only later, but answers are right meanwhile. The microbenchmarks hid the largest cost, which showed only at full size: see [PX3](bug-PX3-the-fixes-overload-one-machine.md).

The copies brought three regressions of their own.

- **They were not reserved** (DZ1). A reader reserved nothing below 4 MiB, and its cursors, now over 1 KiB for each block, only after reading a series. A query with 100 selectors over two days of one histogram held 138 MiB and had reserved 0.3.
  One with 300 selectors that match nothing, over 400 blocks, held 162 MiB and had reserved 0.9. A reader now reserves every cursor and copy, however small.
- **Elsewhere they were reserved up to three times** (DZ2), and took a month of a gauge over the size at which its decoding is reserved too. `avg_over_time` over 30 days reserved 12.3 MiB for each selector and worker, and held 0.5; at `6a3ff02` it had reserved 0.1.
  It now reserves 0.5 MiB, and a month of two busy histograms 21 MiB in place of 35.
- **Finding one label copied a sector for each label before it** (DZ3). Counting 500,000 series by job and metric on a store of 256 MiB took 3.8 s, against 0.4 s. A shard near its limits does that on all replicas at once while its writes wait.
  Finding the name once in each segment brought it to 0.07 s. A regular expression over unique values, and a list of all labels, stay 3 to 4 times slower than at `6a3ff02`.

## A sound file can be the wrong file

A file's checksums were all inside it, and did not say which file it was. When files of a running store were replaced by others of their kind, strong reads got 200 with samples missing or under other labels (DV1). A start, a peer's copy and a backup
all took a name to mean the same bytes. Every checksum is now XORed with a hash of the file's name. A backup gets a manifest only if its snapshot has the files that it names, and an archived entry is read only for its own shard.

That missed the two paths that trust digests instead of checksums. A merge whose input was overwritten in place wrote the other file's labels under sound checksums (DU1). Our first fix verified the inputs again at the end,
which missed a file that had been put back by then, and did nothing for look-ups (DT1). Binding each stored digest to the file's name mended both (format `fanout index 6`), and the second pass went.

## Files that have no checksums

The working files of a flush or a merge change all the time, so a bit that flipped there went into the new file with a fresh checksum (DX9). A finished block is now compared with a sum that was kept on the heap, and an index is merged a second time and compared.
A merge that needs over 2 MiB takes twice as long.

That comparison, added in `e79c929`, stopped whole stores (CX9). At `2d76c4a` the fault `huge-samples` failed in 5 runs of 5: all three replicas were silent together for 2 to 8 s, and writes took up to 9 s. One `bytes.Equal` over some 38 MB of mapped memory cannot be
preempted, and the garbage collector waited for it with everything else stopped. Comparing in small pieces failed in two runs of two, because both copies did not fit in the cgroup's page cache. The second merge is now compared with the first one's checksums,
and the slowest write takes 0.5 s again.

## Damage that no read meets

A block that was truncated after its first read killed the store with `SIGBUS` (D7), so all code that touches a mapping now runs under `mapped.Catch`. A block that was deleted was still in the manifest 300 checkpoints later, because the scrub read
mappings and never names (D10). Every 4 s a shard now lists its folder and verifies 1 MiB of files that it opens by name, which is up to 256 KiB a second. And damage that was found at a start left the metrics at 0 (S19). It is now counted wherever it is found,
and the alert also fires for a count that a new process starts with, which `increase` cannot see.
