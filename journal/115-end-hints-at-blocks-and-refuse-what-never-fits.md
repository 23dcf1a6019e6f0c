# End reset hints where Prometheus's blocks end, and refuse for good a write that no wait would help

## Problem, and how we knew

[100](100-fuzz-whole-numbers-and-version-the-evaluator.md) left counter reset hints that differ from Prometheus's, and
[102](102-bound-what-one-write-can-cost.md) left oversized writes that get 503. New tests showed these:

| Fault | Cause |
| --- | --- |
| a histogram after a gap of over 5 minutes had no mark | our rule: in Prometheus a gap begins no chunk |
| the first histogram after an even hour had one | Prometheus begins a chunk with each block of two hours |
| a message too large to read got 503 from a full node | the node gave up before it looked at the lengths |
| so did a request with too many HA senders | they were charged only when they were kept |
| **an idle node answered 503 for ever** | a write could ask for 7/8 of the pool, of which rules may keep a third for good; or it left a small pool no room for its own batch |

## Options

None was timed.

| For hints | |
| --- | --- |
| Repeat Prometheus's cuts of full chunks | it would encode up to two hours of each series again, and needs to know whether counts came as integers. Prometheus also drops marks once it has written a block, so there is no one answer to match |
| Store a sender's declared reset, and its kind of counts | a new format, and replicas of two versions would answer differently |
| **Mark as Prometheus does while no chunk is full** | a read looks back 5 minutes as before, and to the even hour only if it finds no histogram there |

| For writes | |
| --- | --- |
| Decompress to disk when memory is short | always exact, but a node that is overloaded would write every body that it refuses |
| Let a write hold half of the pool | tried: `TestBoundedOTLP` showed it refusing requests that a node without rules can take |
| **Leave out what rules keep now, and room for a batch; judge a body by its lengths; charge senders alike in both passes** | only what could not succeed is refused, to within 3 MiB |

## Choice

The last of each, and evaluator version 2. Tests have Prometheus give two answers over the same numbers, and Fanout one of them.
A selector below `histogram_count` that picks the first sample after an even hour now leaves that series to the slower path, as it does at a reset.

Senders are told apart by 256 hashes, so a request that interleaves more senders than that is charged for some of them repeatedly. It is charged the same on
a busy node as on an idle one, which is what 102's attempt lacked.

One case remains. A message that is small enough, but stands for too many samples, cannot be judged until there is room to read it. That waits only for other requests.

## Wrong guesses

We had taken the fuzzer's Prometheus to have the server's options. Its test storage has blocks of a day, so it could not show the cut at even hours.
