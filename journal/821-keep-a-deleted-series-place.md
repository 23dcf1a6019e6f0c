# Keep a deleted series' place while its tombstone matters

## Problem, and how we knew

A tombstone refuses late copies of a deleted series' samples, and only the shard that deleted it has one. With windows that shard may be in a closed generation. It would say "absent", and the late copy would begin the series on another shard.
The design review had not seen this. The seeded test fails on all six seeds with graves taken out.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The old shard answers nothing until the seal has passed | New series of the key would wait for two hours |
| It says "present" for the whole key | Wrong: a series that lives on a later generation would be begun on the old one too |
| The query node carries the tombstone to the new shard | It needs a second question with labels. It also must be asked for each sibling, even where the node already knows of kin on the new shard |
| **The old shard keeps the hash, and counts it as kin** | Chosen. Query nodes need to know nothing of it |

## Choice

A *grave* has the sorted hashes of one key's series that one entry deleted. A series that returns begins on the old shard, beside its tombstone.

Tombstones fall back to a metric or a tenant when there are too many. Graves cannot, by the second row above. They take 8 bytes a hash, and are charged twice over for the checkpoint's copy.
Only series with recent samples get one, and each of those has lately cost the head far more. A cluster without rows digs them too, up to 65,536 in one deletion, since windows may be turned on a minute later.

A tombstone goes to both halves of a split, and a grave to only one, or both would claim the series. With graves in both halves the test fails on all six seeds.

A grave lasts until the seal is an hour past its last sample. The new shard's seal must have passed that sample too, and seals wait together, but they are not equal. The hour is a margin and no proof.
What would reopen this is a shard whose seal can trail the others' by that much. "Absent" would then have to carry the old shard's seal.
