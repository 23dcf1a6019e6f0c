# B12: flush inside a label

**Showed.** Encoding the answer to 760 bytes of query took 1,396 of 1,024 MiB.

**Cause.** A series' labels were escaped into one buffer.

**Fix.** The encoder flushes inside a label, and so meets the result's limit there too.

**Test.** `TestALongLabelIsEncodedInPieces`.
