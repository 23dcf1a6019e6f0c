# 960: Thin the standby wherever the leader is on time

## Problem, and how we knew

[Every sender's samples are stored](700-the-rule-for-ha-groups.md), so a pair took twice the disk, and disks were sized for 0.3.0, which kept one sender. The aim is 1.3 times one sender's, with no byte of a merged answer changed.

## What may go

`pairs.Thinner` finds *holes* in a standby's copy. The model is the judge: `TestThinningChangesNoView` compares its view of the whole with its view of what is left, also after a backfill, after expiry, without the stand-ins, and with any part of the holes dropped.

| Option | A standby's samples left, with no scrape, 0.1% and 1% failing | A pair's blocks, at 0.1% |
| --- | --- | --- |
| Keep 5 minutes around each marker and uneven gap, as first designed | 14% at 0.1% (an earlier model) | not built |
| Keep three scrapes around each marker | 1.5%, 3.3%, 18% | 1.15 |
| **A single failed scrape is no disturbance** | 1.5%, 1.5%, 1.6% | 1.04, with tables |

Scattered samples take about 5 bytes each, against 1.2 in a run. For a constant series, the second option would have taken more than no thinning.

The third needed a change to the rule. Beside a sample without a sender, a standby's marker ended the series at once, so any later backfill could make any marker matter. Now a leader that is on time keeps the standbys waiting there too.

Every reason to keep a sample is itself kept. So thinning in parts, at any times, leaves the same samples of a day as thinning at once. A bucket's upload needs that, since a follower compares it with its own.

## Where it happens

- Each merge or purge of blocks thins as it goes. A block notes how far it is thinned, and is rewritten for that alone once enough is to be gained, or its day is over.
- The proof for a sample comes from its own day's blocks. That keeps 10 minutes at each end of a day, which is the 1.5%.
- The *horizon* is in the shard's state. Compaction goes by that of the last checkpoint, since the log is replayed from there, and of the oldest pin.
- `Apply` refuses a standby's resend behind the horizon without looking. The leader's still counts as a duplicate.
- Families are found by a sorted list of 8 bytes for each copy. Looking the senders up by their digests would miss another group's copy of the series.

## A selector that names the standby

To give it the merged view everywhere behind the horizon would hide the samples that are kept because they show nowhere else. So it reads the copy, and the leader's samples in each gap that could be a hole.

## Tables were the larger problem

Four days of 40 counters (the test now has 12), with 0.1% failing, as a ratio to one sender's disk (`TestAThinnedPairTakesLittleMoreDiskThanOneSender`):

| | Healthy | One takeover | One each day |
| --- | --- | --- | --- |
| Thinned by the second option, and no table for a copy that only stands by | 1.14 | 1.80 | 2.25 |
| The third option, a table for each term, and a new run after each hole | 1.04 | 1.16 | 1.21 |

A table is small only while its samples keep one phase. One takeover made the cell file eight times as large, and that was so before thinning too.

On a running cluster, a week of `small` from pairs went from 665 MB a replica to 412, against 352 from one sender: 1.17. The index stays twice as large.

## What failed, and wrong guesses

- A copy that only stood by first had no table at all. A week with one takeover then read all its chunks, and took 4.3 times the twin's CPU in place of 2.3. It now has an empty list, which says that there is nothing to read: 2.1.
- A term that was too short or too sparse for a table was first left out of the list. Beside an overlapping block, a stretch could then have missed its samples. Such a copy is now read from its chunks.
- With the new rule, a standby that is quicker than its leader seemed to need no care. The model showed that it does at the edge of retention, where the leader's pace is not yet known.
- One case is left there: a sample without a sender, within the leader's first two scrapes after the edge, and a failed scrape of the standby just after it. Such a read depends on expired samples, so it was never repeatable.
- A deletion could take the leader's copy and keep the standby's, if a sample came in between. That now keeps both.
- A handover adds samples behind the horizon, so replicas could keep different hidden samples. [1030](1030-thin-no-nearer-than-ten-minutes-to-a-copys-ends.md) mends that.
