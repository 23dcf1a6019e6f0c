# What 0.3.0 cost beside 0.2.0

The benchmarks had these figures when 0.3.0 was released.

Reads and plain writes cost what they did in 0.2.0.
These are three runs each on `medium`, in turn. The later build is `8b88a392`. No dashboard query or rule failed, and no sender ended over 2 s behind.

| | 0.2.0 | Later |
| --- | --- | --- |
| [The flagship's](1070-the-figures-before-0-4-0.md#uncached-queries) CPU, ms | 881, 764, 996 | 879, 793, 789 |
| `week` with a zone paused: dashboards' p99, ms | 15.7, 13.8, 14.4 | 14.5, 13.8, 15.1 |
| Its rules' p99, ms | 10.6, 7.7, 8.8 | 8.9, 9.2, 10.6 |
| CPU for a written sample, µs | 3.54, 3.68, 3.37 | 3.44, 3.31, 3.73 |
| The same for a sample that both senders of a pair send | 8.04, 7.60, 7.70 | 13.49, 13.02, 14.11 |
| A store's anonymous memory with pairs, MiB | 420, 437, 440 | 433, 422, 421 |

    fanout-lab seed --dir DIR --dataset medium --seed 511 && fanout up --dir DIR &    # on 28 cores
    fanout-lab cost --dir DIR --only '^flagship$' --check-points 100000
    fanout-lab load --dir DIR --seed 511 --rule-rate 56 --warm-up 25s --duration 30s --fault-at 10s --heal-at 25s --timeout 20s --checks 3
    SERVER_CORES=28-30 CORES=31 DURATION=60 scripts/write-cost.sh fanout              # at the same time
    REPLICAS="a b" SERVER_CORES=0-5 CORES=6-7 DURATION=60 scripts/write-cost.sh fanout
