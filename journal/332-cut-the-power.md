# Cut the power

## The question

Is every acknowledged sample still there after machines lose their power under load, in a split and in an upgrade? A killed process leaves its unsynced writes in the page cache, so one machine cannot show this.
Three machines of two cores for the stores, and one for the query nodes and the client, are the fewest that can.

## The runs

A cut kills a machine's programs, and drops all that they had not synced. No run lost an acknowledged sample, or read a value that was not sent.

| Build | Cuts | Acknowledged, and read back | Checked on the way |
| --- | --- | --- | --- |
| `1403d05f` | Six: under load, in splits from 2 to 12 and 23 shards, in a move, in an upgrade to the tests' next version, and in its finish | 253,599 samples | 4,054 answers, against Prometheus |
| `b331a010` | Five, each of all three machines at once, with their query nodes | 1,546,000 samples | 428 strong reads, against what had been acknowledged |

The second run's cuts came under load; a moment after the topology that splits 2 shards into 4 was handed over; 13 s after the last move; with one zone upgraded; and when 3 of 12 stores had finished the upgrade.
Its splits themselves ran after the restart, so only the first run aimed at the middle of one.

In the first run, 3,987 writes got 400. We took them for that client's probes behind the seal, and did not confirm it. The second run's client sends none, and got no 400.

The virtual disks never tear a block of 4 KiB, and any `fsync` saves all creations and renames. So these runs cannot show a missing sync of a folder.
