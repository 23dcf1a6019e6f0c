# DU1: a merge of the index verifies its inputs afterwards too

**Showed.** In a test, a segment was overwritten in place, during a merge, by another of the same layout. The merged segment had the other's labels, under sound checksums.

**Cause.** A merge verifies its inputs, and then reads them unverified, proving each series by its digest. A digest does not depend on the file's name, as [checksums do](bug-DV1-a-file-is-sound-only-under-its-name.md).

**Fix.** It verifies them again when it is done.

**Test.** `TestAMergeTakesNoSeriesOfAFileThatOverwritesItsInput`.

**Cost.** One more pass over the inputs. A file that is overwritten and put back within one merge still passes.
