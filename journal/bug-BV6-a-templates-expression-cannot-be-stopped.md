# BV6: a regular expression in a template outlasts the template's time

**Shows.** `printf "%5000d" 1 | reReplaceAll " *x| " ""` takes a fifth of a second or more, and the time grows by the square of the length. The group waits for it, and it holds a core. Only a rule's author can write that.

**Cause.** Go's `regexp` cannot be interrupted. Package `pattern` stops one match by reading through a reader, but a replacement is many matches, each of which must see the text before it.

**Open.** There was no time. A bound on the text's length that is safe for the square would refuse ordinary labels.

**Test.** `rules.TestKnownATemplatesExpressionEndsWithItsTime`.
