# Where the time goes at full size

## The question

On `full`, with a zone cut off, what does a query of `week` wait for: the typical store's work, the last stores, or the way to them?
One machine cannot say, since it has no network, and its 21 stores have no tail. The set-up is the smallest that holds `full`.

## The run

It is one run of 0.3.0, set up by `DATASET=full scripts/machines.sh` with `--aged --history 8d --short-history 25m`. Sixty machines of 4 cores held 402 stores, and six query nodes had 8 cores each.
All were virtual AMD EPYC with AVX-512, at least 2 ms apart, and their network runs through tunnels that use their cores. Each second brought 602 dashboard queries, 417 rules and 9.9 million samples.
`week` warmed for 150 s and was measured for 300 s, so it is shorter than the target's method. One zone, with its two query nodes, was cut off for 160 s of those. Nothing failed, and none of 20 checked answers was wrong.

A throw-away patch had each store say for how long it had held a call. Query nodes logged the times of all replies to one job in ten, and to every heavy one. Each machine's `/proc/stat` was read every 5 s.

## How long it took

| While the zone was cut off, ms | Median | p99 | The limit | How the limit is counted |
| --- | --- | --- | --- | --- |
| A dashboard's query; 95% ask no store | 13.9 | 522 | 2, or 4 if it asks stores | One round trip from the client, and one to the stores |
| A rule | 47 | 684 | 4.1 | Two round trips, and 0.12 ms of work on a store |
| A write, over the whole run | 263 | 1,110 | 6 | Three round trips: to a query node, a leader and a follower. The sync is left out |
| The uncached flagship, after the run, with all zones and only the writes | 382 to 421, three times | | 9 | 2 billion points at [0.6 ns](312-read-a-counters-tables-as-one.md) on 240 cores, and two round trips |

Dashboards had a p99 of 340 ms over the whole run, and 231 as the zone returned. The first 10 s of the cut had 1.8 s, as the balancer waited for the silent query nodes; they are in the 522, and not in the tables below.
The p99 of each later 10 s was between 63 and 687 ms. With no fault it was between 58 and 213 in the last minute before the cut.
[Other machines](333-measure-the-release-on-full.md) gave 0.2.0 a p99 of 97 ms in a cut, so the hosts move this number more than any change has.

## When the stores had answered

These are the jobs that query nodes sent to the stores during the cut, in milliseconds. Each cell is a median: of all such jobs, or of their slowest 1%. The wait for a batch comes before the other times begin.

| Job | Jobs seen | Calls | Wait for a batch | Half of the calls | 90% | The last | The tail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A rule or an instant query | 6,403 | 134 | 10.6 | 8.7 | 11.6 | 22.4 | 10.7 |
| Its slowest 1% | | | 24.7 | 95 | 142 | 208 | 67 |
| The newest steps of a cached panel | 2,257 | 134 | 12.2 | 9.3 | 12.8 | 26.1 | 13.3 |
| Its slowest 1% | | | 16.1 | 82 | 165 | 225 | 61 |
| A new week of one job, by way of merging stores | 474 | 12 | 0.05 | 17.8 | 23.9 | 35.7 | 11.8 |
| Its slowest 1% | | | 0.04 | 109 | 148 | 174 | 26 |
| A new fleet-wide week | 6 | 12 | 0.05 | 524 | 609 | 679 | 70 |

## What the calls and the machines were doing

*The way* is the rest of a call's time: sockets, the network, and waiting for a core before the store's handler starts and before the query node reads the reply.

| A call, ms | The store's work | In the store's queue | The way |
| --- | --- | --- | --- |
| A rule's, up to the 90% | 0.12 | 0.06 | 8.3 |
| Its last call | 0.10 | 0.04 | 18.0 |
| The same two, in the slowest 1% of rules | 0.12, 0.09 | 0.05, 0.02 | 95, 205 |
| A fleet-wide week's, up to the 90% | 460 | 27, with the merge | 7.9 |
| Its last call | 630 | 31, with the merge | 6.6 |

| Percent of the cores, during the cut | Computing | Sending: Fanout in the kernel | Sending: tunnels, and all else | Waiting for the disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| The 40 machines of the stores | 24.7 | 7.3 | 4.5 | 0.5 | 8.7, and 45 on the worst | 54 |
| The 4 query nodes | 31.9 | 5.3 | 9.3 | 0 | 17.6, and 35 on the worst | 36 |

The kernel's column includes the stores' file calls, which this does not tell from their sockets.

## Why the last ones were last

Of 8,660 rules and refreshes, the last call was late on the way in 82%, was a hedge that began late in 12%, had waited in its store's queue in 4%, and had more work in 2%.
The ten machines from which the host took most (21% on average) had 42% of the last calls, and the ten from which it took least (2%) had 15%. No machine had over 8%.
In the slowest 1% even the median call took 80 to 95 ms, so there it is likely the query node that stands still, and not a store. That was not traced further.

The last call of each of the six fleet-wide weeks worked longest. Its price was a tenth above the others', and it took over a third longer.

## What follows

- **Small jobs wait, and do not compute.** A store works for a 70th of the time that its call takes, on machines that are half idle. So they must be coordinated otherwise: faster kernels cannot help them.
- **A third of a small job's time is the wait for a batch, and another third the tail.** Both come from asking 134 stores. A job that asks a few needs no batch, and meets few slow machines.
- **A query node that loses its cores delays every request that it has,** cached ones too: those had a p99 of 320 ms over the whole run, although under 1% of them asked a store. Fewer calls and cheaper writes would leave it more room.
- **Fleet-wide weeks are bound by work,** at about 40 times the limit. They need less work for a point.

## Wrong guesses

We expected the stores' machines to be nearly full once a zone was gone, as they are under `day`. Under `week` the fullest was still 27% idle.
