# Audit release 0.2.0 with a second judge

**Problem, and how we knew.** The authors of pinned reads, HA rulings, the later seal, restart marks and the rules' offset also edited the checker's judge. A shared mistake would pass it.

**Choice.** An auditor (a model that had written none of the system) repeated [the check of entry 178](178-check-the-promises-from-a-record.md) in three ways. Every node was its own process, on one shared machine.
No acknowledged sample was lost. One wrong answer was found, and is mended but for a documented limit. Four breaches of timing or availability are not mended. No failed fault was run again.

## The runs

| What | Commit | Size | Result |
| --- | --- | --- | --- |
| `fanout-lab faults`: every seam, the 15 subtle faults that CI leaves out, and `upgrade`. Seeds 179001 to 179031, both late windows, some with `--herd 600` or the tiny build | `f6136ad` | 31 runs, 583,302 answers, 17,394,178 acknowledged samples | 28 passed |
| A recorder and judge outside this repository, with default flags | `cd872af` once, `f6136ad` twice | 38 faults, 35,811 answers, 426,764 acknowledged samples | One late seal header |
| The same, after the fix to HA | `586205f` | 8 faults, 8,036 answers, 97,454 acknowledged samples | No breach |
| The scripts that first showed earlier bugs | 97 at `cd872af`, 64 at `f6136ad` | 161 scripts | 147 show nothing. N1 and N4 are open, and 12 are outdated |

The second recorder mixed kills, pauses, empty disks and a lost shard with timely, late and impatient senders, senders at the seal, and an HA pair whose deciding leader failed around each handover.
In its first three runs it judged 580,685 steps of ratios, 1,021 recorded values, 100 handovers (the longest gap was 23 s) and 1,345 sealed answers by their bytes. At the end, each zone answered alone.
It covers P1 to P3, P11, P13, P17 to P20, P22, P25, P26, P38 to P40, P42, P43, P45, P55 and P56. Its judge caught three forged records: early acknowledgements, an early seal and changed values.

**Not checked:** promise 5's latencies, promise 8's rates, a loss of power, and several machines.

## What broke

| Promise | What happened | State |
| --- | --- | --- |
| P42 | A standby that the cluster had never heard sent a backlog, with its queue for `up` behind its other queues. It was stored beside the elected sender: 2 extra scrapes at a lag of 4, and 19 at a lag of 20. Release 0.1.0 stored none. `isStranger` took the `up` for overdue by sample time, which a backlog passes at once | Mended in `abe020d`, and checked again. A standby that sends one of a target's 400 series and no `up` is still stored, which is [a stated limit](../docs/ha-pairs.md#limits) |
| P37 | `hostile-rules`, seed 179026: the last large read got 429, "other requests hold the memory". The run's other answers were therefore not judged. A slow rule whose file had been removed two minutes earlier ran on that node until its deadline, 13 ms after the 429 | Open. That rule is the likely cause, which is not proven |
| P26 | `subtle-medley`, tiny build with a herd, seed 179003: one query had no answer in 10 s beside pausing stores, and over a hundred took more than 5 s | Open. The cause is unknown |
| P22 | `medley`, tiny build with a herd, seed 179001: 17 reads got their 503 over 2 s after their shards were lost, the last after 2.105 s | Open. Entry 178 saw the same on starved cores |
| P20 | A query node that woke from a pause of 36 s gave two answers whose seal trailed the late window by 69 s, where 40 s is promised. Such a header claims too little, so no answer was wrong | Mended in [190](190-wait-for-a-current-seal-after-a-pause.md) |

### A later try to trace P22 and P26

Both seeds ran again at `0097709`, with the tiny build and `--herd 600`. Neither breach came back, so both stay open. No answer was wrong.

| Load and cores | `subtle-medley`, 179003 | `medley`, 179001 |
| --- | --- | --- |
| `--series 300 --rate 40`, on 4 cores beside another fault | Held. The slowest answer took 0.3 s | Held. The slowest refusal took 1.4 s |
| The default load, both at once on 3 cores, beside a linter | **111 breaches of *available* and one of *writable*.** The slowest answer took 5.1 s | Held. The slowest refusal took 1.5 s, and the slowest answer 7.9 s |
| The default load, beside the same run of `cc5c3ae`, on 3 cores that were 93% busy | Both held. The slowest answers took 5.2 s, and 6.8 s at `cc5c3ae` | |

So answers of over 5 s come with starved cores, in both builds. The ten breaches of *available* that the checker printed were 429s behind a queue of 100 reads, just after every other disk read had failed on all stores.
The write took 5.8 s, while three pauses in a row hit its shard, the last on a store that had just taken the lead.

## The outdated scripts

| Scripts | Why they fail | What replaced them |
| --- | --- | --- |
| R4, R5, R8, R9 | Rules now run 30 s behind | They show nothing with 30 s more patience, or R9 with no offset |
| S13, O13 | The manual was split, and a Helm chart replaced the manifests | S13 shows nothing on the new pages. The chart has a `nodeSelector` for each zone |
| O14 (`init`) | Its user cannot enter the runner's temporary folder | It shows nothing when it runs alone |
| I12 | It writes to a shard directly, below the rulings | The same story by HTTP, which led to the breach of P42 |
| I14, I11, D8, Q3 (the Go tests) | They no longer compile | Nothing, so they show nothing either way. Q3's other script passes |

## Wrong guesses

- I12's script looked merely outdated, and it was. Only retelling it by HTTP showed that the product failed too, for another reason.
- The second judge excused any late seal after a lost shard, by P21, and so passed the run that broke P20. Reading its greatest lag found the breach.
- Eleven faults at once kept 16 cores about 90% busy. That may explain the breaches of P22 and P26, but no run on idle cores has shown it.
