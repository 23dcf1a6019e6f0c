# YL10: a Prometheus of another user starts empty on an export

**Found by** a model that tested leads.

**How it showed.** Every exported file had mode 0600.

**Cause.** Files in a folder keep the mode of their temporary file.

**Fix.** A block's files get the mode that the umask gives. Backups and the bucket's objects stay private.

**Cost.** None.

**Test.** `TestAnExportLacksNothing`.
