# SG3: a purge that met a full disk does not go on

**Found by** a model that tested storage.

**How it showed.** Two minutes after room was made, `clean_tombstones` still got 503, and `fanout status` showed nothing.

**Cause.** A failed compaction was tried again only after the next flush.

**Fix.** It is tried again after 1 to 8 s, or after four times as long as it ran. A failed merge no longer keeps blocks from being purged. From the second failure on, the status of the replica names the purge. At first a full disk hid that, since the status showed only one trouble of a replica.

**Cost.** Each try may fill a nearly full disk for a moment.

**Tests.** `TestAPurgeThatFailsGoesOnByItself` and `e2e.TestStatusNamesAPurgeThatKeepsFailing`.
