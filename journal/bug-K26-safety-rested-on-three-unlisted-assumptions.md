# K26: safety rested on three assumptions that the fault model did not list

**Found by** a model that read `docs/replication.md` of 0.2.0. Each takes an operator's mistake.

| Assumption | What was found |
| --- | --- |
| Only one process runs under a store's name | If the replaced machine's process starts again, a peer that met the new one makes it give up its marks, and it does not serve. A process that was only paused is the case of [K25](bug-K25-a-machine-restored-with-its-memory.md), which was not simulated |
| An emptied store's topology names a store with the shard's newer configuration | This is H21, which the fault model lists and `replica.TestKnownRetiredStoresReviveNothing` shows |
| Two disks of an abandoned history are not put back at once | They do not outvote the third (`TestTwoAbandonedDisksDoNotOutvoteTheThird`), unless their history descends from the wanted one. The stores then have the same disks as after a fork that one of them missed, and must go on. The third's copy is set aside |

**Outcome.** No code has changed. The fault model now lists the first and the third.

**Test.** `replica.TestAReplacedMachineThatStartsAgainLosesNothing`.
