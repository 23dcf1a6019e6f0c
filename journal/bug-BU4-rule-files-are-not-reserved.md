# BU4: loading rule files was not bounded by the memory limit

**Showed.** A query node of 128 MiB went to 470 MiB with 3,000 aliases of a rule whose annotation has 100 KB, to 204 MiB with 70,000 nested `if`s, and to 190 MiB with such a template as `!!binary`.
25,000 alerts took it to 128 MiB while it was idle, and an alert with a long name and 5,000 bad templates to 888 MiB. Only whoever writes the node's files can do that.

**Cause.** Prometheus's library parses a whole file and its templates at once, and the rules were then kept beside the pool, with no bound on their sum.

**Fix.** Both are counted, and beyond a small part of their own both come out of the pool.

- *Parsing.* YAML's tree is bounded by the file's punctuation before it is built, and then measured with each alias as large as its anchor. A repeated key is refused there, since the library makes an error for each pair. Groups parse one rule at a time.
- *Keeping.* The rules of all files may take 7/16 of the pool. An expression counts for all that its parsed form refers to, compiled matchers included.

A file that does not fit is a bad file, and keeps its old rules. It is tried again when another file gives up room, or when requests do.

**Cost.** A node of 128 MiB has room for about 4,000 ordinary alerts. It used to load 25,000 recording rules, though only within its limit while its pool and cache were empty. 25,000 alerts load and reload at 1 GiB. The benchmark's 25,000 rules load at 768 MiB, and not at 512.
Many rules leave less of the pool to requests.

**Test.** `rules.TestARuleFileThatCannotFitIsRefused`, `TestRuleFilesAreBoundedTogether`, `TestOnlyALargeFileWaitsForThePool`, `TestLoadedRulesTakeAboutWhatIsCounted` and `TestALargeOrdinaryRuleFileIsLoaded`.
