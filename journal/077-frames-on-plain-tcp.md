# Keep our own frames, and put them on plain TCP

## Problem

Calls between nodes were frames of our own inside one gRPC stream: a thousand lines that had never been measured against the library that they bypassed.

## Options

The command is that of [076](076-batch-jobs-and-run-tiny-ones-at-once.md), on 300 stores of a shared machine. Each figure is one run.

| | CPU for each rule at 100 a second | At 417 a second | Query nodes at 417, above idle |
| --- | --- | --- | --- |
| A unary gRPC call for each fragment, with stream workers and a raw codec (`c226a5a`) | 53.5 ms | 4,964 of 7,552 rules failed | 2.0 cores |
| Frames in a gRPC stream (`b09fb7b`) | 42.1 ms | 17.8 ms | 1.7 |
| **Frames on TCP or TLS** (`5142e93`) | 36.2 ms, with 076's other changes | 13.5 and 15.9 ms, with the batcher and timer slack | 1.0 and 1.2 |

We did not find out why the unary calls failed at the full rate; the machine was overloaded in that run. So the first column is the comparison that counts.

## Choice

Frames on plain TCP. A unary call costs a goroutine at both ends, and HTTP/2's headers and trailers, a hundred times for each rule. Inside a stream, gRPC gave us only
TLS, a handshake and keep-alives, and passed each message through two more goroutines at each end. `crypto/tls` gives the first, and the pings that we had give the last.

The handshake is now ours. Each end states a range of versions and the link speaks the newest in both, so the next release can run beside this one if it keeps this one's encodings.
Nothing reads the agreed version yet, since there is only one.

**It costs** 220 more lines in `transport`, with the account of health of [078](078-one-account-of-a-peers-health.md), and no tool that knows gRPC can proxy or decode a link. Flow control is the kernel's, behind an outbox of 4 MiB.
