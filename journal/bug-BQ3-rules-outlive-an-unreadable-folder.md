# BQ3: a query node dropped its rules while it could not list their folder

**Showed.** When the folder of `--rule-files` could not be read, the node loaded an empty set of rules, and counted no file as refused. A second without file descriptors is enough.

**Cause.** `filepath.Glob` ignores I/O errors, so the files counted as deleted. A file that could not be *read* already kept its groups.

**Fix.** A file that was there stays until the system says that it does not exist.

**Test.** `rules.TestRulesOutliveAFolderThatCannotBeRead`.
