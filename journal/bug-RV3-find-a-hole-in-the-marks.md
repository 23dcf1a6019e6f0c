# RV3: after a restart of all query nodes, a group read another's hole

**Showed.** A slow reader had yet to get to its source's hole when the only query node restarted. It then recorded 0 for `x or vector(0)` all through it.

**Cause.** Only the query nodes knew of holes.

**Fix.** A group that starts on a node reads its marks of the last hour anyway. If no node knows of a hole, their gaps are one.

**Test.** `rules.TestAHoleOutlastsARestartOfAllNodes`.

**Cost.** Marks do not say which rules left the hole, or how much of it was filled. So it is not filled, nor is another that the group leaves before the seal has passed it.
