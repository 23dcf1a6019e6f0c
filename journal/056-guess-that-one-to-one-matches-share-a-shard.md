# Guess that series which match one to one share a shard, and check it

## Problem, and how we knew

`a / on (instance) b` brought every row of both sides to the query node. Of 5,417 public panels and rules, 49 match one to one with `on` or `ignoring`, and 11 have
`x or vector(0)` under an aggregation, which also gathered all of `x`.

## Options

`sum(memory / on (instance) cpu)` on the fleet `kinds`: 1,000 series a side, 721 steps, six stores, uncached, on an overloaded machine. Bytes are `networkBytes` of
`stats=all`. The first two rows were forced by a matcher that tells the sides apart, and by `group_left`.

| Option | Bytes between nodes | CPU, ms |
| --- | --- | --- |
| Gather both sides | 11,848,426 | 138 |
| Broadcast the right side, as for `group_left` | 17,393,648, and more with each store | 132 |
| **Match on the shards, and send evidence** | 40,798 | 46 |
| For comparison, `memory / cpu` | 23,728 | 26 |
| Shuffle rows between stores | not tried: at least one side still moves | |

## Choice

The third. Series that match one to one often come from one target, and so agree on their other labels as well. Each store reports, for each signature, a hash of the hashed
labels that the match leaves out. If no signature has two, all series that match were in one unit. Otherwise the query node gathers both sides, as before.

A bad guess costs a round, and at worst a scan. Three things keep that rare. The planner does not guess if the matchers tell the sides apart. A store whose two sides share no unit
says so before it reads a sample. And a query guesses only once for each operator.

`errors{code="500"} / ignoring (code) errors{code="200"}` still gathers both sides. Its series are on different shards, and the sides are of one size, so no
plan that we know moves much less.

`vector(0)` has no labels, so it hashes to the first shard, and that shard makes it. `sum(rate(errors[5m]) or vector(0))` went from 130 ms of CPU to 19.

## Wrong guesses

We set out to broadcast the right side. With two sides of one size, that moves more than gathering both as soon as there are two stores.
