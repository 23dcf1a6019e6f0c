# DX9: a misread of a working file gets into no block or index

**Showed.** In tests: a bit that changed in a working file of a flush or a merge went into the new file, with a fresh checksum. One misread was enough, and it lasted.

**Cause.** Those files are mapped and change all the time, so they have no checksums.

**Fix.** If any was used, the finished file is checked. A block's ids and entries are compared with a sum that was kept on the heap, and its directory is made again. An index is merged again in other working files, and compared.
A panic in writing a flush's blocks now fails that flush, as it does a merge.

**Test.** `TestAMisreadOfAWorkingFileGetsIntoNoBlock`, `TestAMisreadOfAWorkingFileGetsIntoNoSegment`.

**Cost.** A merge of the index that needs over 2 MiB takes twice as long.
