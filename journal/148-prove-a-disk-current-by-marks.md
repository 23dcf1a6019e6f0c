# Prove a disk current by marks in shared memory

This replaces [the demotion at SIGTERM](essay-slow-leaders.md#demoting-a-silent-voter).

## Problem, and how we knew

A store that was killed within 25 s of a peer's silence stopped its shards until that peer was back (A4, H22). It could not tell its own disk from an old copy.
But SIGKILL leaves the machine's memory, which no copy of a disk holds.

## Options

The others were rejected by argument, but for the second, which is a planted flaw in `test/planted`.

| Option | Outcome |
| --- | --- |
| Trust a folder whose files have their inodes | It would cover power cuts too, but a volume that is reverted in place passes, and loses writes |
| A mark alone | A store moves to another machine with a copy of its folder, and later returns to the old one. Folder and mark agree, and both are old. The search finds that after about 200,000 states |
| Marks that expire | No invariant may depend on a clock |
| A peer remembers which marks a store had last | A late message of the old process would bring that back |
| **Peers count how often a store's marks were exchanged** | A count only rises, so late messages can only make a store wait |

## Choice

[replication.md](../docs/internals/replication.md) has the argument. A replica that is spared the poll copies nothing. The silent store may be a later leader that counts on its log, and a repair from the third could overwrite that.

| After the restart, beside a store that died 5 s before | Back in |
| --- | --- |
| Simulated: four kinds of silence, and a leader, a follower or both killed; 64 runs | 2.3 s at worst |
| Real processes on three busy cores, one run: one store, and then two | 2.1 s and 3.4 s |

Writing 400 bytes of marks to `/dev/shm` took 1.5, 1.8 and 1.9 µs, once for each sync of the log. 600 seeds of `TestSimulation` passed, with two new faults for marks.

The demotion at SIGTERM is gone, since it stopped writes if the silent peer was only cut off. The price: a machine that is rebooted, or a pod that is replaced, from 3 to 25 s after a peer's death now waits for that peer.

## What failed

- Comparing positions, as elections do, is too weak. A follower's last term can fall when a leader overwrites its entries, and an old copy would then pass. The log must have the marked entry.
- Two stores that both move and both return would vouch for each other's old marks. So a folder also names its marks' file, and a run elsewhere breaks that tie.

## Wrong guesses

We expected five tests to rely on the old stall, and 14 did. They now reboot the store. In one, a store that rejoined by its marks beside a cut link and a disk with syncs of 3 s saw 23 elections
in 45 s. The same story without any restart had 18, and no write waited over 1.5 s in either.
