# XZ1: a second export removes the only copy

**Found by** a model that tested leads.

**How it showed.** A filter kept some series for 3 h, and two exports were 6 h apart. The folder went from 590 samples to 295, silently.

**Cause.** A day that was written again replaced its earlier blocks with whatever the cluster had by then. A day that a wider `--start` or `--end` extends went the same way.

**Fix.** The new blocks also get what the earlier ones have before each series' first sample in the cluster, and the command counts that. Keeping the earlier blocks would have doubled the rest. A full union would mix an HA pair's senders, whose unsealed times may change hands.

**Cost.** The earlier blocks are read again, from a bucket by download. A series that was deleted between two runs now stays in an unsealed day too.

**Test.** `TestAnExportLacksNothing`.
