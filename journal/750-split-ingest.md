# 750: Give decoding, OTLP, administration and the way to leaders a package each

**Problem.** `ingest` had 7,885 lines, and its `Router` also changed settings, raised the version and deleted series. A model that reviewed the design could not place a line in it. The write path was about to be rebuilt for HA pairs.

**Choice.** Four packages, none of which knows the router:

| Package | Owns | Is given |
| --- | --- | --- |
| `cluster/leader` | each shard's last known leader | the peers, and what the node has heard of holders, splits and histories |
| `ingest/admin` | nothing | a `leader.Client`, and two functions for HA samples that are set aside |
| `ingest/decode` | one request's labels and symbols | a `Sink`, which `ingest`'s request is |
| `ingest/otlp` | the translator's settings, and the watch on senders | a `decode.Decoder` |

The line between `decode` and `ingest` could run in three places. A sink for each label would have left HA naming in `ingest`, at one indirect call for each label (not built).
Moving the whole request into `decode` would have taken parts, receipts and rulings with it (not built). A sink for each series costs three indirect calls, and moves the naming of HA senders into `decode`.

**Cost.** `BenchmarkDecode`, in ns a sample, alternately on one core of a busy machine:

| Remote write | Before | After |
| --- | --- | --- |
| 1.0 | 522, 592, 597, 667, 689, 970, 1,024, 1,266 | 532, 595, 668, 679, 732, 761, 912, 1,591 |
| 2.0 | 604, 607, 757, 760, 779, 829, 1,250, 1,485 | 506, 540, 735, 749, 753, 1,006, 1,140, 1,298 |

The noise is larger than any difference. A request of 2,000 series makes one allocation more, 52 for 51.

**What needed care.** A closure that goes to an interface escapes, and takes the variables that it captures to the heap. The text for a bad histogram is therefore made in a function of its own, or every sample would allocate.
