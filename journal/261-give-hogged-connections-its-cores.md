# Give the fault `hogged-connections` the cores of its peak

It failed once in CI, on `08eec29f`. After the hogs hung up, the query node took 21.6 s to be whole. It then had 342 replies waiting, and refused 72 reads.
Many other faults were running, and `go vet` and some tests had been started beside them at about that time. The other query node had slow queries too.

We ran both builds with the race detector, side by side, and took the time until the cluster was whole:

| Cores for each run | `e724a04` | `08eec29f` |
| --- | --- | --- |
| As many as it took | 1.1, 1.9, 1.1 s | 1.2, 1.1, 1.2 s |
| Three | 2.6 s | over 30 s |
| Two | over 30 s, twice | 32 s, and over 30 |

So a shortage of cores brings the symptom out in both. The plan of tests gave the fault 3.4 cores, which is its mean, and near that edge. It now gets 8. Its load and limits are unchanged.

The one pair on three cores suggests that the new build needs more than the old. A later comparison did not bear that out. On three cores, in turn, `e724a04` took 153 and 151 s of CPU for the fault,
and `e8783047` 145 and 143. Each was whole after 1.0 s. The 8 cores are now among the `floods` of the schedule, where `-record` does not overwrite them.

A query node that is short of cores also still refuses late ([AX2](bug-AX2-timeouts-near-the-top-rate.md)).
