# XL2: a target that ends in a handback's gap is hidden before its last stored scrape (open)

- **Found by** a model that tested the fixes of HA pairs.
- **Showed.** Such a target was hidden for 5 s, and then had one more scrape. It is a race: 20 of 30 runs, and 16 of 30 on 0.2.0.
- **Cause.** Not traced.
- **Why it is open.** No fix was tried. Only the finder's script shows it: the project has no test.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
