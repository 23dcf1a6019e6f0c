# Notice a loss in time on a busy node

## Problem, and how we knew

In the fault `three-down`, under the race detector, one read got its 503 after 2,156 ms. The promise is 2 s. Three stores were paused 0.4 s after they had restarted, while all nodes were busy.

The record shows that the two query nodes began to refuse 1.55 and 1.8 s after the pause, and not after 1.2 s. The slower one then took 0.4 s to end about 90 waiting reads.

Two things put off the verdict, and the record cannot tell which did. The bound was 1.2 s plus 16 times the recent time of pings, so pings of 37 ms make it 1.8 s.
And a peer had to stay silent through 50 checks, so timers that are 14 ms late do the same. Both were meant for a starved node, and both acted on one that is only busy.

## Options

| Option | Flaw |
| --- | --- |
| Give up after a fixed 1.2 s (not tried) | A starved or paused node would blame its peers, and fail reads that it could answer |
| Pass an owner's 503 on without asking the stores (not tried) | It saves the last few milliseconds only |
| **Let slow pings use up half of the fixed time first, and count a late check for up to three** | A starved node gives up 0.6 s sooner, or after 17 checks instead of 50 |

`TestOnlyAStarvedNodeIsSlowToGiveUpAPeer` has both cases. Each failed before, and now ends within 1.3 s.
