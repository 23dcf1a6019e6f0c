# BU4: loading a rule file is not bounded by the memory limit

**Shows.** A file of 120 KB, with 3,000 aliases of a rule whose annotation has 100 KB, took a query node of 128 MiB to 470 MiB. A template of 70,000 nested `if`s took it to 204 MiB.
Only whoever writes the node's files can do that.

**Cause.** Prometheus's library parses the whole file and its templates at once, and the text of the rules is then kept beside the pool.

**Open.** It was not tried. The size of the file says nothing where there are aliases, and a bound on what was parsed comes too late for the parsing. It could also refuse, after an upgrade, rules that run today.

**Test.** `rules.TestKnownARuleFileThatCannotFitIsRefused`.
