# Have each part of a shard's state say what happens to it

## Problem, and how we knew

`state`, `setState` and `resetState` each listed some twenty fields. A split, a deletion and a restore each patched a few, and copied the rest in silence.
[GW4](bug-GW4-the-other-half-keeps-a-label.md) came of that: both halves of a split inherited the labels in the log of changes.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Outcome |
| --- | --- |
| A test that lists the fields of `shardpb.State` for each operation | It shows that somebody has added a name to a list, and the code stays in five places |
| A table of functions | A function that is left out is nil, and compiles |
| **An interface, `shard.part`** | A part that lacks an operation does not compile. One that is not affected embeds a type that says so, such as `hasNoLabels` |

A split has two methods, since the child's state is made from a saved copy, perhaps twice or never, while the parent's changes in place.

## What it costs, and what it does not do

The checkpoint's fields are the same. The interface forces an answer, and not a right one: `e2e.TestAPurgeLeavesTheLabelNowhereAfterAnyTwoOperations` searches the files for that.
