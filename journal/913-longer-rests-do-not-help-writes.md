# Longer rests do not help writes on stores with one thread

## Problem, and how we knew

In an overload of reads, writes on stores with one thread took seconds. We guessed that such stores rest too little ([073](073-rest-when-the-kernel-keeps-threads-waiting.md)): at most eight times their work, and never after a refresh.

## Options

Sixty stores and two query nodes share four cores, and hold a day of `medium`, with windows. The load is `day` with its incident, from cold: 330 panels and 52 rules a second, with a zone paused, for 25 s.
The machine's load average was about 110, so other programs took a part of those cores. No answers were checked.

| | Cached panels that failed | Rules' p99, s | Writes' p99, s | Senders behind, s |
| --- | --- | --- | --- | --- |
| Stores at the query nodes' priority | 18%, 46% | 3.1, 2.8 | 5.0, 5.3 | 12, 10 |
| Stores at niceness 6 | 8%, 8% | 1.3, 1.2 | 4.7, 5.5 | 8, 8 |
| The same, with rests of up to 48 times the work, refreshes included | 13% | 1.8 | 6.2 | 10 |
| Stores at niceness 8, on a later build | 13%, 10% | 1.7, 1.1 | 6.3, 6.0 | 9, 9 |
| The same, with a sleep after each slice, so that Go polls the network | 13%, 11% | 1.5, 1.7 | 7.6, 5.6 | 11, 8 |

No rule failed. About a quarter of the failures were timeouts, and the rest refusals.

## Choice

**The stores' queue is unchanged.** Neither remedy did more than the noise. Threads still waited 17 times as long as they ran with the longer rests.
In one profile with such rests, workers had 36% of the stores' CPU. The rest was tiny reads that run where they arrive, messages and Raft, none of which rests.

A store's event loop woke 28 ms late on average, and a batch took 250 ms. Why the slowest writes take over 20 times that was not traced. Each waits for the slowest of 60 shards, and these runs include cold query nodes and the pause.

## Wrong guesses

We expected the stores' queues to be where dashboards failed. At equal priority, nearly all refusals were for want of the query nodes' own cores.
