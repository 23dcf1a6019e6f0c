# Pass refusals between stores too

This adds to [189](189-carry-refusals-between-query-nodes.md).

## Problem, and how we knew

Entry 189 left one cut open: query node Q reaches no other query node, and only stores that no other query node reaches, while those stores still reach their peers.
P21 excuses only a node that is cut off from all the rest, so this broke a promise. In `TestTheSealWaitsForASenderWhoseQueryNodeSharesNoStore`, Q turned a sender away, and the seals of all six shards moved on.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Call it a limit | Word can get out, so the loss can be avoided |
| A follower tells its leader, in Raft's messages | That holds only those shards. The sender's samples for all others are late too |
| **A store tells the other holders of its shards, and those report it to their pollers** | While senders are refused, up to five small messages a second to each peer. Otherwise none |

## Choice

The word goes from Q to its store, to that store's peers, to any query node that polls one of those, and so to every leader. A store repeats it for 5 s, since a message may be lost.
It is still a stamp, and only a later stamp is news, so a refusal that comes round again is not renewed. The test checks that the seals move again.
