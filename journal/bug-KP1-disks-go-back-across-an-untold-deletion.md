- **What that left.** The disks could go back before the shard had told, which takes as long as shard 0 has no leader. A shard also missed its loss if it deleted more before it had asked.
- **Fixed** by [promising absence only after telling](930-promise-absence-only-after-telling.md).
