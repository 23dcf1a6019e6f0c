# Run only as many reads at once as a store really gets cores

[305](305-count-what-small-reads-cost-a-crowded-store.md) changes when this acts.

## Problem, and how we knew

At 150 million series, six or seven stores shared each machine of four cores, and each had four threads. Under an overload of reads, writes ran at 62% of their rate.
A store ran a read on each of its workers, and prepared as many more where they arrived. So every step of a write or a rule waited twice: for one of its store's threads, and then for a core behind 20 other threads.

The roofline is the time of a write on an idle cluster, 20 ms or less here. Writes need well under the whole machine, so no read need be lost to reach that.

## Options

`scripts/crowded-trial.sh`, in the commit "Try kernel priorities, and a signal that writes are behind", which the next removes. Six stores of four threads hold `medium`, aged, and share two cores, or one.
The load is `people-outage` at 400 or 200 a second, which the outage doubles, with 56 rules a second and all writes. Requests time out after 10 s, and 25 s are measured.
All designs ran side by side on one machine of 32 cores, three times, each time with a new seed and on other cores. No answers were checked.

| On two cores | Writes: median, ms | Writes: p99, ms | Rules: median, ms | Rules failed, of 1,400 | Answers a second |
| --- | --- | --- | --- | --- | --- |
| `cc5c3ae`; its first run did not end in time | 401, 512 | 1,410, 1,890 | failed | 828, 733 | 285, 215 |
| Only [the new admission](206-refuse-by-one-rule.md), which all below have | 367, 304, 298 | 1,260, 1,180, 764 | 3,020, 695, 1,400 | 81, 87, 134 | 294, 343, 278 |
| Workers on threads of their own, at nice 19 | 475, 270, 352 | 1,550, 773, 1,770 | 1,050, 209, 254 | 44, 25, 22 | 334, 509, 330 |
| The same, with three times the threads, and only rules run where they arrive | **43, 20, 20** | 997, 88, 229 | 45, 8, 9 | 86, 0, 7 | 209, 320, 204 |
| One read at a time, with rests, for 1 s after a write took over 0.1 s | 332, 149, 229 | 1,230, 630, 817 | 1,210, 137, 192 | 5, 0, 32 | 301, 364, 255 |
| One read at a time while threads wait for cores | 112, 56, 80 | 1,070, 326, 480 | 60, 33, 41 | none | 293, 353, 254 |
| **As many as the store gets cores** | 53, 46, 105 | 777, 482, 516 | 43, 28, 47 | **none** | 341, 389, 270 |
| The same, with larger shares for all but the heavy classes | 86, 44, 56 | 952, 285, 440 | 45, 26, 29 | none | 368, 423, 378 |

| On one core | Writes: median, ms | Senders behind, s | Rules: median, ms | Rules failed | Answers a second |
| --- | --- | --- | --- | --- | --- |
| `cc5c3ae` | no run ended in time | | | | |
| Only the new admission | 815, 887, 633 | 8, 4, 4 | 541, 1,440, 291 | 0, 26, 0 | 158, 125, 241 |
| Nice 19 | 532, 598, 536 | 3, 4, 4 | 198, 236, 187 | 0, 14, 0 | 258, 148, 241 |
| Nice 19, with more threads | 18, 25, 17 | 1, 2, 1 | 5, 10, 5 | 0, 59, 0 | 100, 50, 99 |
| After a slow write | 207, 649, 340 | 2, 4, 2 | 157, 359, 172 | none | 230, 143, 221 |
| One at a time | 38, 54, 34 | 2, 2, 2 | 22, 33, 27 | none | 202, 156, 211 |
| **As many as it gets cores** | 40, 75, 28 | 2, 2, 2 | 24, 38, 17 | none | 200, 152, 242 |
| The same, with larger shares | 35, 44, 32 | 2, 2, 2 | 21, 31, 21 | none | 225, 193, 247 |

On two cores, senders were at most 5 s behind with the chosen design, and 7 s with the others. Runs this short cannot show a lag that grows slowly.

## Choice

Linux counts how long each thread has waited for a core. If a store's threads wait *d* seconds for each that they run, and *d* is at least a half, reads other than rules get `threads / (1 + d)` places.
The other threads stay free for writes, rules and the network. It needs no privilege and no word from the write path, and acts before a write is late.
It acts only while the reads' price is at least a tenth of the store's processor time. That condition came after the tables; with it, two runs on two cores had writes at 39 and 42 ms, and rules at 30 and 26.

The larger shares answered more in all six rounds, but are not taken: what they cost heavy queries, and stores that rest by their shares, was not measured.

**It costs** a hand-over to a worker for each small read, on a crowded machine. Beside a program that never gives way, reads get less than an even share: with one such thread on each core, half of what they got (by the formula; not measured).
A small read may wait for 20 ms of a large one's processor time, if that cannot be cut into slices. Rules that are not light still take seconds in such an overload: the rules' p99 was 0.4 to 4.4 s.

## What failed

- **Places on any crowded machine broke `series-burst`.** Under the race detector, a flood of new series crowded the machine, and the checker's few small reads were held back until they got 429.
  On 8 shared cores, where that fault is meant to have 14, it broke `available` 1,088 times, and `cc5c3ae` passed. With the condition on the reads' price it passed once.
  A second run, with the machine's load at 128, had 29 reads fail and one write late. Those that it listed were timeouts beside heavy look-ups.
  We had also stretched the time after which a stuck worker is replaced by the kernel's delay. That is now by the clock again for heavy reads, and stretched at most four times for others. The one run after that passed, with a slowest answer of 4.9 s against 6.1.
- **Kernel priorities alone did little for writes.** Most likely a worker that the kernel has set aside still holds one of Go's threads, so the write's goroutine has none to run on.
- **With spare threads they were best for writes, and halved the reads on one core.** Reads then get only what everything else leaves, and so would starve beside any other busy program. A thread cannot raise its priority again without a privilege.
- **The signal from writes comes late, and goes as soon as it has worked.** Writes stayed around its threshold or above. It would also fire for a slow disk.
- **Rests,** as a store with one thread takes, changed nothing by themselves in one local run, and cost a quarter of the answers on top of a single place.

## Wrong guesses

We expected to choose between priorities and the signal. And we blamed the heavy scans, but reads that were prepared where they arrived took the threads as well, outside any share.
