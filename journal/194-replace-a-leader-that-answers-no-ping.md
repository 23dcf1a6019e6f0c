# Replace a leader that answers no ping

[850](850-replace-a-leader-between-ticks.md) replaces this.

## Problem, and how we knew

On `slice`, a run with a paused zone had a p99 of 0.8 to 1.0 s for writes, against a target of 500 ms. Writes are as quick as ever while the zone is away. The tail is the election:
1.3 s of silence, 0.1 to 0.2 s of jitter, 0.2 s for the turn of the dead leader itself, and up to 0.1 s until a query node asks again.

The silence is that long because heartbeats are 0.5 s apart, and come from a loop that a disk can hold up.

## Options

Six stores on four shared cores, 50 writes a second in an open loop, and the leaders' zone paused three times.

| Option | The slowest write, ms |
| --- | --- |
| Nothing | 1,668, 1,759, 1,793 |
| Heartbeats every 100 ms | Not built: five times the idle traffic between stores |
| **Followers ping the leader when a query node asks who leads** | **472, 359, 388** |

The return of the leads cost 43 to 53 ms with both builds.

## Choice

The transport answers pings whatever the loop and the disk do. A query node pings a leader that has had a batch for 50 ms. If that answer is late, it asks the followers who leads, every 20 ms.
That question makes them ping too. After 200 ms without an answer, plus eight times the usual delay of pings, the first follower campaigns. The other grants its pre-vote only if its own ping is overdue too.

An idle cluster sends nothing more, and no message changed. Safety never rested on the timeout, since leaders have no leases.

A follower that has itself been held up in the last 5 s keeps to the old 1.2 s, and so does one that needs a slow disk's vote. **So an overloaded cluster gains less.**
In one run each on `slice`, the zone was paused 18 s after a cold start, while the stores' cores were full. Writes had a p99 of 1,022 ms before and 841 ms after, and a maximum of 1.80 and 1.26 s.
In another pair it was paused after 45 s, for 30 s. The p99 was then 954 ms before and 72 ms after, and the maximum 1.82 s and 465 ms. That newer build also has cheaper reads. Both pairs had all writes and rules, but only 30 dashboard queries a second.

The cost is an election for any pause of a leader over about 0.35 s, where it took 1.4 s.

## Wrong guesses

We took the p99 for a lasting cost of having two replicas. Each of the lab's queues has one request in flight, so one election touches about a second's requests: over 1% of a run of a minute, and 0.2% of one of ten.
