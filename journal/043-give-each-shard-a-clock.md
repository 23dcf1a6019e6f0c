# Give each shard a clock that runs on monotonic time

## Problem, and how we knew

A leader stamped entries with its wall clock, provided that one peer agreed. Two zones that share a bad NTP source do agree. In `clocks-ahead` they ran 10 minutes fast
for 40 s: the seal went 10 minutes ahead, 6,991 queries failed, and a minute after the correction no shard served yet, since stamps cannot go back.

A jump and a correction look the same from inside, and so does a machine that wakes from sleep.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
| --- | --- |
| Require all three wall clocks to agree | They can all jump, and one dead store would stop writes |
| Stop serving while the wall clocks disagree with monotonic time | An honest correction would stop the cluster for good |
| Slew towards the wall clocks, however far they are | At any useful rate, a wrong clock that lasts some hours seals good samples |
| Accept a jump once it has lasted an hour | A year's jump would then seal and expire a year |
| **Never follow a jump; serve by whichever clock is safe; let an operator confirm** | `clocks-ahead` and `clocks-behind`: no query and no write failed |

## Choice

`internal/replica/clock.go` keeps the time, and each entry also carries the median wall clock. Where the two disagree, the seal goes by the earlier and the limit on
new samples by the later, so no good sample is refused whichever is right. A store with a wrong wall clock now simply serves. The checks that stopped it are gone.

A forward jump shows as the gap that [expiry](045-hide-now-and-delete-a-day-later.md) already asks an operator to confirm, and confirming it moves the shard's clock.

After a restart of all three there are only wall clocks to go by. The seal follows them, so that a cluster that was stopped for a week is in step again within one late window.
It does not if the gap is longer than retention: a restart in the wrong year would otherwise refuse all writes until that year.

It costs:

- After an honest correction forward, the seal and expiry trail by that much more until an operator confirms it.
- After an honest correction back, the shard's clock stays ahead. Samples may be that much newer, and expire that much sooner.
- While most wall clocks are ahead, samples that are as far ahead are stored.
- A restart of all three with clocks that are ahead by less than retention still seals early.
- About 5 bytes in each entry (an estimate).

## Wrong guesses

We expected the seal's argument in [042](042-report-a-seal-late-and-bound-it.md) to rest on these clocks. Only its last resort does.
