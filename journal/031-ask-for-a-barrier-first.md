# A strong read asks for a barrier before it takes a place in any queue

## Problem, and how we knew

A shard without a quorum takes 3 s to refuse a strong fragment, and the read held its place in a lane, or at the gate, all that time. Plain reads, which the
last replica could have answered, starved behind it. The audit of `0a71530` saw it in 5 of 125 fault runs, all on a build with tiny thresholds. On the released build,
300 strong reads with two stores dead got a plain query a 429.

## Options

| | Result |
| --- | --- |
| Do nothing | as above |
| **Read nothing, strongly, in a wide lane of its own, and only then run the query** (`bab1f6a`) | the 5 runs pass with their seeds, on a less loaded machine; 1 of 192 new runs still fails |
| Have that barrier return each shard's safe time, and demand only that of the fragments | not built |

## Choice

The second, as the smallest change. **It costs** a strong read one more round trip, which was not timed, and each fragment still waits for a barrier of its own.

## What failed

It does not help a read that has passed the barrier when the quorum goes. That is probably why `two-down`, seed 13125, timed out three heavy queries on the tiny build.
The third option would mend that, and do away with the second barrier; [033](033-mark-strong-reads.md) builds it, with indexes in place of safe times.
