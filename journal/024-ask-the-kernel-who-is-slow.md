# Ask the kernel whether the link or the process is slow

## Problem, and how we knew

The rules of [022](022-depose-a-leader-that-limps.md) and [023](023-hedge-writes-and-give-way-sooner.md) deposed 40 to 180 leaders a
minute on the saturated main benchmark. It shows in small: 30 stores of `small` on two cores, under

    fanout-lab load --mix uncached --rate 300 --rule-rate 50 --warm-up 6s --seed 7

We logged every round trip over 300 ms. Of 1,031, 370 reached a store whose own ticks were on time, and none of the 14 leaders that
stepped down counted itself starved. A timer cannot see the wait in a peer, or between an envelope and its socket.

The kernel can. In that run TCP had no timeouts. It did resend packets, as probes, and in a second run 25,015 of 25,020 came
back reported as duplicates.

## Options

Single runs, on a machine that had other work. A store leads three shards, so its step counts three times.

| | Steps down in 60 s | Elections | Writes behind | Steps down in 24 s, a zone paused |
| --- | --- | --- | --- | --- |
| Timers alone (`d115876`) | 33 | 58 | 7.3 s | 14 |
| **A slow trip counts only if TCP has lost packets** (`76cd522`) | 0 | 1 | 4.9 s | 0 |
| Envelopes say that their sender is starved | not tried: it would turn off the rule on a busy cluster | | | |

## Choice

Each tick reads `TCP_INFO` for each peer. A link is *lossy* for 10 s after a resend that was no duplicate, a back-off, or a kernel's
round trip over 250 ms. On other links only silence counts, and a leader waits 1.2 s longer for it.

It costs a system call a tick for each peer. A proxy between stores hides loss, and so leaves only silence. Off Linux every link counts as lossy.

`lossy-zone` then passed 7 runs of 9 (seeds 28, 34, 36 and 41 to 43 among them), most on a saturated machine. The two failures held a write for 5.0 and 6.3 s.
They were separate clusters on one disk, and stalled in the same ten seconds while plain reads went on. One stall began with no fault
standing. We take that for the disk, but did not measure it.
