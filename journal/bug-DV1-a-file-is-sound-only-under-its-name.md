# DV1: a file is sound only under its own name

**Showed.** Under load, files of one running store were replaced by others of their kind, from the same shard and from others. Strong reads got 200 with samples missing, and with samples under other labels or none.

**Cause.** A file's checksums were all inside it, and said nothing of which file it was. So it passed a start, the patrol, a peer's copy and a backup, each of which takes a name to mean the same bytes.

**Fix.** Every checksum of a sector, a line or a span is XORed with a hash of the file's name (`mapped.Salt`). That covers a file that is overwritten while it is mapped, too.
A backup gets a manifest only if its snapshot has the files that it names, and an archived entry is read only for its own shard.

**Test.** `TestNoFilePassesForAnother`, `TestNoManifestPassesInAnotherSnapshot`, `TestAnArchiveGivesNoEntryOfAnotherShard`, `TestATableBelievesNoLineOfAnotherFile`, `TestABackupKeepsNoBytesThatFailTheirFilesChecksum`.

**Cost.** All four formats of a shard's files have new versions.
