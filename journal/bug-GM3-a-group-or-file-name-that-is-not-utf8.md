# GM3: a rule group or file whose name is not UTF-8 crashed the node

**Showed.** In a test, by another door than [VV3](bug-VV3-an-alerts-name-that-is-not-utf8.md)'s. Such a group ran well until the stores lost their quorum. Then its node panicked, as would each that took the group over.

**Cause.** Both names are labels of the metric that counts failures, and the library panics on a label that is not UTF-8. A group that is held back counts a failure outside any evaluation.

**Fix.** Such bytes are replaced when the file is loaded. The group's id is still that of the names as they were.

**Test.** `rules.TestAGroupOrFileWhoseNameIsNotUTF8StopsNoNode`.
