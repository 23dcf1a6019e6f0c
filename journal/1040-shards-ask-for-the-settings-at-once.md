# Shards ask for the settings at once, and not in turn

## Problem, and how we knew

On 402 stores under load, `fanout upgrade --finish` held up writes with new series for about 48 s. The logs had the shards move to version 4 one after another, and each that had moved waited for the rest.

Each shard's leader asks the leader of shard 0 for the settings. That answers only after it has committed an entry, which proves that it still leads, and it did so under the lock that orders changes.
So the answers came one commit apart, which at about 0.11 s a commit makes 45 s. Every other change of the settings spread as slowly. With a few shards and quick commits, nothing showed.

## Options

| Option | |
| --- | --- |
| Commit that entry outside the lock, and take the lock only if something is to change | Chosen. Raft commits the askers' entries together. A change costs one more commit |
| Let all who are waiting share one entry | Not built. It saves a few hundred small entries for each change, and needs a queue |

`TestShardsThatAskForTheSettingsDoNotTakeTurns` has 400 askers that each take 0.1 s.

On 402 loaded stores, all [then took the version](1060-the-upgrade-and-pairs-at-full-size.md) within 3 s, where they had needed 39.
