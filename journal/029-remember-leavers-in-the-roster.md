# Keep a dropped replica in the roster until it says that it has stopped

## Problem, and how we knew

[025](025-fence-late-copies-and-leavers.md) fenced a dropped replica with two timers, and listed the two ways in which it could still
serve history from before a backfill. The simulation now checks after every step that no replica serves without an entry that a
store in each zone would confirm. Two scripts then showed both:

| A replica is cut off and dropped, and | It served without a confirmed entry after |
| --- | --- |
| it stays cut off, as a query node with the old topology might with it | 37 s |
| the other three restart | 3 s |

The root is that one replica may vouch for sealed history for ever. No wait, however long, makes it safe to go on without one.

## Options

None was measured: they differ in what they promise.

| | Why not, or why |
| --- | --- |
| Save the 35 s on disk | closes only the second gap |
| A replica or a query node stops once it has been alone for a while | breaks promise 4 |
| Never drop a silent voter | four voters with one dead survive no further loss, so writes would pay for backfill's problem |
| **The roster lists dropped voters, and backfill waits while it has any** | the roster is already replicated, saved, and sent with snapshots |

## Choice

The entry that drops a voter makes it a *leaver*. The leader strikes it out with another entry, on either of two grounds:

- It has reported a later roster from its own disk, and a query node's lease on its last word has run out. One that comes back
  with an empty disk is told what it was, and answers the same way.
- The topology no longer lists it, which is what `fanout rebalance --remove` does. The roster notes the newest topology version under
  which it changed, so that a leader with a file from before that store was added does not take it for removed.

No backfill waits for a store before it is in the roster, so a learner is promoted only once it has applied the entry that added it.

Both timers are gone, and query nodes no longer treat a former holder specially. A store that is in reach holds up backfills
for about 2 s after its drop, which a request waits out. A dead one holds them up until it is removed, where it used to take 35 s.
An operator who removes a store that still runs, cut off with a query node, can still get the old history from those two.

## Wrong guesses

We took the test from outside, `TestBackfillWaitsForADroppedStoreUntilItIsRemoved`, to hold the stores' refusal. It passed with that refusal
taken out: the query node still remembered the store, and its own roll call failed first. The test now restarts the query node (`f2e42c1`).
