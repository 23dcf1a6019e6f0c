# Report replicas that disagree, and do not stop them

## Problem, and how we knew

With [rolling upgrades](130-one-cluster-version-in-every-entry.md), two builds apply one log. A rule that changes without a gate makes them store different samples. The only check compared series' ids, so it would
miss a different refusal of a sample in a series that exists.

## Options

| Option | Verdict |
| --- | --- |
| Do nothing | Answers depend on the replica, and nobody knows |
| The leader decides, and replicas only store the result | Not built. The leader would have to apply each entry before it proposes the next |
| A running hash; a replica that differs is replaced, as it is for ids | Not built. A faulty leader's hash is in the log for good. After a rollback all three replicas differ from it, and none is left to copy from. A replaced replica may also be the one that acknowledged a sample |
| **A running hash; a replica that differs counts it, and an alert fires** | Chosen |

## Choice

Each entry carries its author's hash, with the index at which the author had it. The hash covers refusals, series' ids, the seal, expiry and the settings' version. It is in the checkpoint, so a
difference shows at every later entry, and across restarts, until an operator replaces the replica. Entries of version 1 are left out, since replicas' checkpoints cover different numbers of them.
So are refusals for expiry, which depend on whether a replica has deleted that day yet.

A planted release that takes samples two seconds less far ahead, without a gate, is caught. Every fault of the checker now fails on a disagreement, which also tests that `Apply` is deterministic.

The hash covers neither samples' values nor the rulings on HA pairs. It would miss a build that stored an accepted sample wrongly.
