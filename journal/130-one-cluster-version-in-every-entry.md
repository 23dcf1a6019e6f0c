# One cluster version, in every entry

## Problem, and how we knew

Release 0.1.0 accepted one exact format in each of six places: the handshake, entries, checkpoints, the log, folders and backups.
Settings were positional, and were in every entry, checkpoint and poll. So one new setting broke three formats, and no upgrade kept the data.

## Options

| Option | Verdict |
| --- | --- |
| Do nothing, and import the samples at each release | It loses the state of rules and HA pairs, and needs a second cluster |
| A tool that converts a stopped folder | Not built. A killed store has entries that are not known to be committed, and replicas stop at different indexes. The tool would have to rewrite logs, and all replicas alike |
| Replay the old log under the new rules | Not built. A replica whose checkpoint is past an entry would differ from one that replays it |
| **Each entry names the version whose rules apply to it** | Chosen. The version changes at one index of the log, so it does not matter how far each replica had got, or how it catches up |

To build and apply one empty entry, in three alternating runs of a throwaway benchmark on three shared cores:

| Build | Time | Allocated | Entry |
| --- | --- | --- | --- |
| `f3fbc21` | 1.7, 2.0, 2.3 µs | 1,240 B | 47 B |
| `c792c4d` | 5.2, 4.6, 5.2 µs | 2,043 B | 66 B |

The second row has the protobuf header, the running hash of [132](132-report-replicas-that-disagree.md), and that day's changes to the seal and to HA pairs. They were not timed apart.
It was 9,016 B until the reader of records, which had come to escape to the heap, was pooled.

## Choice

The version is a setting, so it spreads from shard 0 as the others do. A store syncs it to `identity.json` before the entry that brings it has any effect.
That is the field for which 0.1.0 already refused a folder, and a catalogue's `Format` is the one for backups. The real 0.1.0 was tried on both: its messages are true, and it changed no file.

Converting from version 1 is one atomic write of `identity.json`. All else is ordinary replay, which is why a kill at any moment is safe.
A store first asks its peers, and exits if one still runs 0.1.0. Otherwise an automatic rolling restart would strand its first store.

`--finish` asks every node and then raises the version, in one phase. A node that is rolled back between the two stops at the entry that raises it, and says why.
A first phase that marks every node would close that race, but could leave a cluster that can neither go back nor finish while a node is down.

Old entries are not cut at once after an upgrade. Their readers are kept for good, so nothing depends on that.

## What failed

The first fixture's rule file was in a temporary folder. A group's id is a hash of its file's path, so the test ran a moved group, at another phase. It passed at first, and then failed
two runs in three, with extra samples between the stored ones or another `activeAt`. The fixture was recorded again with a path that is the same everywhere.

## Wrong guesses

We expected that a fixture with an archive would be too large to commit, since the log must pass 64 MiB. Refused samples with long labels fill the log and store nothing: 149 MB packs into 0.7 MB.
