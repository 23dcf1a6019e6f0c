# Promises that had been narrowed

**Problem.** A model that read the history from 0.1.0 to 0.2.0 listed twenty places where a promise was narrowed, or a limit added, after a failing run. A weaker promise is no fix.

**Choice.** Each is put back once its bug is mended. Where the bug is open, the README names it, even if the manual calls it a limit.

| | What was narrowed | Now |
| --- | --- | --- |
| C1 | All promises hold only under the faults that the fault model survives | Stays. The README names each case outside it that has a test |
| C2 | P47 lost "every shard takes writes again by itself", P48 "a shard has one history", and P63 "a query node keeps nothing that cannot be computed again" | P47 and P48 are back, since K5 and K11 are mended. GU6 and HT2 are open. P63 stays: what a query node remembers is what notices two old disks (LY2) |
| C3 | P16 excepts samples that are not yet due, and P26 strong reads | Stays: Q9 and A7 are open |
| C4 | P37 excepted a tenant's surge | Back (K19) |
| C5 | P21 excepts an isolated query node and misconfigured senders | Stays: K2 and K28 are open |
| C6 | P20 lets the seal be 40 s late, and P21 gives it 3 minutes | Stays. The seal cannot both be in step within a short window and wait out a longer pause: see [the essay](essay-seal.md) |
| C7 | P42 lost "a 202 drops only duplicates" | Back for series that last. IX4, PA1 and HY6 are open |
| C8 | An OTLP 200 to a standby is no acknowledgement | Stays, but P42 now covers those samples. K1 and K3 are mended |
| C9 | P57 lost "recorded series have no hole" | Stays: R19 and K37 are open |
| C10 | "Repeat a deletion that such a fault overlapped" | Gone. K6 is open only for a write that a proxy holds |
| C11 | Restart no query node while stores are added | Gone (K10) |
| C12 | A split beside an old disk stops a shard | Gone (K11) |
| C13 | A small pair counts as unrelated; the bound of 256 | The bound is gone (K3). K7 is open |
| C14 | Let latency settle between restarts | Stays as advice. K14 is open, and L2 is unchanged |
| C15 | A new case that was not survived | Gone (K5) |
| C16 | A slow query's 503, a snapshot with memory, and "a write is no transaction" | K59 is mended in part, and K25 is open. No promise made a write a transaction (K39) |
| C17 | The README dropped bugs that were mended in part | K1, K20 and K21 are mended. It names K8 and K33 again |
| C18 | An incomplete last scrape, a new pair that reads as both, and sites with the same names | K30 and K21 are mended. K31 is open, and so is the incomplete scrape (K4) |
| C19 | A node that is cut off goes by the last seal that it heard of | Stays: A7 is open |
| C20 | `absent` with two matchers may differ | Stays. Prometheus has two answers there, so P7 covers it (K40) |

**How it was checked.** By reading today's manual and each bug's entry. Nothing was run for this table.
