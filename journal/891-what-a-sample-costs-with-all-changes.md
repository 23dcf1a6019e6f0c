# What a sample costs with all the changes together

**Problem.** The decoder ([860](860-decode-each-distinct-label-once.md)) took 0.7 of a query node's CPU, and rows and long heads 0.45 of applying and flushing. Together they should have come near the aim, which is 0.6 of 0.3.0's CPU.

**Measured.** They came to **0.93**, on three stores that take 67,000 samples a second: 3.3 µs for 3.6, in [three runs each](1070-the-figures-before-0-4-0.md#beside-030). A pair's sample came to 0.43. `slice`, on which the aim is set, was not run.
[At full size](890-windows-at-full-size.md), with windows, the stores took 48 cores for `week` where 0.3.0 had taken 63, and the query nodes 11.7 for 12.9. Those were other hosts, and include reads.

**Why.** It was not profiled. On `medium`, the writes' p99 fell from 164 to 248 ms to under 45, as if few writes now wait for a round. If so, they pay for more messages, and at this low rate messages are much of the cost. That is a guess.

**Wrong guess.** We added up the gains of the parts, each timed in its own rig, and timed the whole only at the end.

**An earlier measurement,** of `6aeba2c8`, had 3.7 µs for a plain sample and 7.9 for a pair's, beside 3.8 and 13.6 for 0.3.0, over 60 s.
