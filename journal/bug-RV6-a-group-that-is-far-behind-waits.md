# RV6: after a restart of all query nodes, a reader overtook a group that was still catching up

**Showed.** 17 minutes after an outage a slow group was 12 minutes behind, and the only query node restarted. Its reader ran to the present, and recorded 0 for `x or vector(0)`.

**Cause.** Only the query nodes knew that groups were still catching up. And until a group had read its marks, it gave a guess for its progress, which went by the outages of the last 16 minutes.

**Fix.** A group that is over 5 minutes behind counts as catching up. A guess does not count as progress.

**Test.** `rules.TestAReaderDoesNotOvertakeAfterARestartOfAllNodes`.

**Cost.** Hellos have one more field.
