# BU4: loading a rule file was not bounded by the memory limit

**Showed.** A file of 120 KB, with 3,000 aliases of a rule whose annotation has 100 KB, took a query node of 128 MiB to 470 MiB. A template of 70,000 nested `if`s took it to 204 MiB.
Only whoever writes the node's files can do that.

**Cause.** Prometheus's library parses the whole file and its templates at once, and the text of the rules is then kept beside the pool.

**Fix.** The file's YAML is measured first, with each alias as large as its anchor. With its groups' labels counted for each rule, it may come to a quarter of the memory limit, and one template to 1/512.
Otherwise it is a bad file. Both files above are refused, and three that were just under the bounds took that node to at most 99 MiB of anonymous memory. 25,000 recording rules in one file load there (92 MiB), and come to a fifth of the bound.

**Cost.** A changed file's YAML is parsed three times, not twice.

**Open.** Files are not added up, and what YAML's tree and the parsed expressions take is not counted.
A closer estimate could refuse rules that run today, and a sum would let one file stop another.

**Test.** `rules.TestARuleFileThatCannotFitIsRefused`, `TestALargeOrdinaryRuleFileIsLoaded`, and `TestKnownRuleFilesAreBoundedTogether` for the rest.
