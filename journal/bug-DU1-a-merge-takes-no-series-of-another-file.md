# DU1: a merge of the index takes no series of another file

**Showed.** In a test, a segment was overwritten in place, during a merge, by another of the same layout. The merged segment had the other's labels, under sound checksums.

**Cause.** A merge verifies its inputs, and then reads them unverified, proving each series by its digest. A digest did not depend on the file's name, as [checksums do](bug-DV1-a-file-is-sound-only-under-its-name.md).

**Fix.** [Now it does](bug-DT1-a-digest-proves-its-file-too.md). The first fix verified the inputs again at the end, which missed a file that had been put back by then.

**Test.** `TestAMergeTakesNoSeriesOfAFileThatOverwritesItsInput`.
