# YL6: an import skips a link that leads nowhere

**Found by** a model that tested leads.

**How it showed.** A WAL or a block was a link to a volume that was not mounted. The import said that it was finished.

**Cause.** A folder's listing gave such a link as a plain file, which the survey passes over.

**Fix.** The listing fails, and names the link.

**Cost.** Any broken link in a folder of blocks must be removed first.

**Test.** `TestALinkThatLeadsNowhereStopsTheImport`.
