# Time `week` before and after tenants

A cluster without `--tenants` should not pay for them. [326](326-measure-the-slice-again.md) had only single runs of builds that were far apart.

`d8bc051a` is the last commit before scopes entered the read and write paths, and `f0aff889` has them, the flag and the rules. Sixteen other commits lie between, most of them on splits.
The gate for surges came later, but a read without a tenant never reaches it.

The builds ran in turn, on `medium` with six stores, and with all nodes and the generator on four cores of a machine that had other work. `slice` was not timed.

    CORES=22-25 STORE_CORES=22-25 SEED_FLAGS="--history 8d --stores 6 --end +60s --seed $SEED" \
        scripts/measure.sh two-cores --mix week --seed $SEED --rate 150 --rule-rate 20 --warm-up 60s --duration 60s

| Seeds 351, 352, 353 | Before | After |
| --- | --- | --- |
| Dashboards' median, ms | 3.9, 4.1, 3.9 | 3.5, 4.0, 3.8 |
| Their p99 | 81, 76, 52 | 72, 71, 51 |
| Rules' p99 | 18.0, 18.8, 16.9 | 17.3, 18.2, 17.0 |
| Writes' p99 | 26, 31, 25 | 25, 25, 23 |
| Cores of the stores | 0.53, 0.59, 0.52 | 0.49, 0.56, 0.52 |
| Cores of the query nodes | 0.27, 0.29, 0.30 | 0.26, 0.28, 0.29 |
| Cores that the host took away | 0.1, 0.6, 0.2 | 0.1, 0.2, 0.2 |

It is no slower. We take the small gains for noise. Nothing failed, and none of the 61 answers checked in each run was wrong.
