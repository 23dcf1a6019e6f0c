# 1200: Only a stated wish shortens a retention

## Problem

Testers of 8d057ec8 found nine ways in which plain steps hid history, which is deleted a day later: naming the tenant, a file that was half written, empty, refused, stale or on one node only, a cut of the cluster's retention, and a restore. None was logged.
Each path that edited the settings had to remember what retention depends on, and the files' rule took a missing key for a wish.

## Options

Only the last was built. The others were weighed and not measured.

| Option | |
| --- | --- |
| Mend each path | The next feature that touches a name or a file has the same bug |
| Have every shortening confirmed by a second command | It is safe against a rolled-back file too, but ends managing retention by file |
| Check in the deciding shard's `Apply` | It needs the wish in the log, and so waits for cluster version 5. A rule there can never be changed |
| Compare the retentions before and after every edit, in the query node, and refuse what no wish states | Chosen |

## Choice

- `Rules.ShortenedIn` lists how one set of rules keeps any series less long than another. It compares tenant by tenant, with each filter reduced to what it asks of that tenant's series, so a renaming is just another change. A seeded test holds it to the floors that reads go by.
- `Settings.Decide` applies a `Wish`, and refuses each shortening that the wish does not state. `decideSettings` is the only code that proposes settings, and calls it for every edit. An edit that knows nothing of retention passes an empty wish.
- The files only say what they state (`File.Survey`). Each node reads its file again when it is asked, so an answer is current, and a command just after an edit sees the edit.
- `Settings.merged` is the one merge after a restore. A test fails for a field that it does not name.
- A shortening is logged before it is proposed, since the node may never learn the outcome. From version 5 its notice is in the settings, so every query node shows it, also after a restart.

## Cost

- A retention that leaves the file stays until a command ends it.
- A command that concerns retention waits up to 3 s for a query node that is frozen.
- The log can tell of a shortening that then lost a race. The status and the alert go by the settings, and do not.
- A notice lasts 24 hours by the clock. If the cluster is down for part of that time, the samples outlast it.
- A cut of an empty cluster's retention raises the alert too. Telling would need a read of all shards, which may be away.
- While query nodes of 8d057ec8 and later ones run together, no file shortens anything. The old question is not served, since its asker takes a missing key for a wish.

## What was missed at first

A restored shard 0 was recognised only while its version was not above another shard's. Two changes before that shard asked, as while it had no leader, passed it, and the shard then took the backup's shorter retention. The settings now say where they forked (`Fork`), from version 5 on.

The first 2,001 fresh seeds of the test below had four failures:

- In three, the files gave the heir's new name a shorter retention, which held from the renaming on. The test had not counted the files' word on a name that its feed had yet to hear. But in two of them a sender's header thus set off a cut of what the files kept under the old name, and such a renaming is now refused.
- In one, a read went by a restored shard 0's settings in the moment before the merge. After any shard's history changes, reads now wait until all shards have the same version of the settings, for at most 5 s. Beside a shard without a leader they then go on by the restored settings, and may hide samples that are not deleted.

## Tests

`TestOnlyAStatedWishShortensARetention` in `internal/store` plays edits, slips, restarts, commands, renamings and restores on real stores and real files. It judges the floors that a read would go by, and wants the log line and the notice for each fall. After those two fixes it passed on 2,001 other seeds, from 200,000 on. Eight flaws that were planted by edits of the source each failed it, one only after it had got a step that cuts just after an edit. It writes no samples: that only hidden samples are deleted is the matter of `internal/store/shard`'s tests.
