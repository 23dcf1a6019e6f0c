# DX1: a merge of the index takes only what one segment can hold

**Showed.** By reading: once a shard had 4 GiB of distinct labels, the same merge failed after every flush, and segments piled up.

**Cause.** The choice of segments ignored their size, and offsets in a segment have 32 bits.

**Fix.** It stops at 4 GiB of files, and looks at the older segments apart.

**Test.** `TestSegmentsAreMergedOnlyAsFarAsOneCanHold`.
