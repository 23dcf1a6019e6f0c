# Flush a burst of series in pieces

## Problem, and how we knew

The fault `series-burst` failed in two of three runs of CI, with writes of 5.1 to 5.3 s against a limit of 5. Its record shows writes of about 0.5 s, and three spells of 3 to 5 s in which none ended.
The longest was over before the store restarted.

We took every store's goroutines once a second, in a run that failed the same way. In the spell, all three shards of a store were waiting for their flushes, beside three merges, on three cores.

A head was cut once its labels, or its slots, reached the shard's limit. With both, and with a flush under way, the store's memory was used up. Its shards fill at one pace, so all of them then stopped for the flush of the largest head that there can be.

## Choice

- A head with over 4,096 new series is full once their labels and slots take **half** of the limit. The next head then has room for as many while the first is flushed. At 128 MiB that is 11,000 series, where it was 31,000.
- While any writer waits for a flush, the store's merges are paced.

Above about 700 MiB for three shards, other rules cut a burst's head first, so little changes there.

## Figures

The fault with `--hold 20s` and the race detector, on ten cores each of a machine that also ran three other faults. The builds took turns. One more turn of the old build ran out of time and gave no figures.

| | Slowest write, ms | Requests of 2,000 series taken |
| --- | --- | --- |
| Before | 3,117, 3,615, 3,244, 3,737 | 220, 215, 217, 216 |
| **After** | 1,159, 1,358, 1,877, 1,661, 1,166, 1,279 | 253, 254, 220, 222, 256, 254 |

The two changes were not timed apart. The cost is more and smaller files for the merges to join.

## What it does not mend

On a machine with a load of 110 on 32 cores, the new build failed the fault: a write took 7 s, and reads got 429. No writer was seen to wait for a flush, and even reads took 1.5 s on average. The fault keeps its 14 cores.

## Wrong guesses

We suspected the restart, the hold of steady senders ([306](306-commit-a-round-together.md)), and some timeout near 5 s. We also suspected that merges were paced too much. In a burst they were not paced at all.
