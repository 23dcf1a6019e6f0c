# YZ3: A second import takes the first for a live sender (open)

**Found by** a model that tried to break the fix of YH7, which brought it.

**How it shows.** The rules change `x` and not `up`, and nothing writes live. A server is imported, and again an hour later. The second run leaves out that hour of `x`, and says that a live sender writes it. A run after the late window stores it.

**Cause.** `findRelabelledSender` counts any recent `up` under the live labels, also one that the import has stored. The source may itself be the sender, so equal samples prove nothing.

**Not yet tried.** The state file could record which `up` the import has sent. YH7's fix stays, since that bug counted series twice for good and said nothing.

**Test:** none yet.
