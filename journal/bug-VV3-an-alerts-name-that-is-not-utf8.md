# VV3: an alert whose name is not UTF-8 crashed the node

**Showed.** In a test, as a result of [RT4](bug-RT4-a-moved-alert-with-other-labels.md). A new group had an alert named `!!binary /w==`, and another with a dot in its name. The node panicked as it started the group.

**Cause.** The names went into a regular expression, which must be UTF-8. Nothing checks that of an alert's name.

**Fix.** Such bytes are replaced in the pattern.

**Test.** `rules.TestAnAlertWhoseNameIsNotUTF8StopsNoNode`.
