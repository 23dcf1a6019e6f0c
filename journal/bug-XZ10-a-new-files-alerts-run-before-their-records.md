# XZ10: A new file's alerts run before the rules that they read

- **Found by** a model that followed up suspicions from reading the code.
- **Showed.** One release added a recording rule to a file, and a new file that alerts on its absence. While the release rolled out, the alert fired.
- **Cause.** A new file was in force at once, and a changed one only when no node had its old text. So the cluster ran rules that no node ever had together.
- **Fix.** Rule 9 of `record/propose.go`: a text waits while it may read a new or edited rule of a text that waits. That follows chains of files.
  Holding every file that came with a waiting one was not chosen, since one lasting difference between nodes would then keep all new files out.
- **Costs.** Such a file waits for the rollout, with the usual warning. A selector without a metric's name, or of `ALERTS`, counts as reading any rule.
- **Test.** `TestANewFileWaitsForTheChangedOneWhoseResultsItReads`.
