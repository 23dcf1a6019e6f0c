# S7: a node could make `backup` overwrite any file

**Showed.** A forged reply named a file `../../authorized_keys`, and the command wrote it.

**Cause.** The node's names went into paths unchecked.

**Fix.** A name must be one plain element, both from a node and in a catalogue.

**Test.** `backup.TestANodeCannotNameAFileOutsideTheBackup`.
