# BV5: a template with no loop could take a query node's memory

**Showed.** An annotation of 200 bytes, which piped a backslash through `js` 35 times, took a query node past any limit. So could `with print . .` nested, a `printf` with many widths, and `args` of `args`.

**Cause.** [R1](bug-R1-bound-a-templates-text.md)'s meter was only for templates with a loop or a variable, and looked at a value only once it had been made.

**Fix.** A template of over 12 commands is metered too. The functions that take any number of values check their length first (`printers`).

**Test.** `rules.TestATemplateIsStoppedBeforeItHasMadeItsText`.

**Cost.** The error of such a template has other column numbers than Prometheus's. `args` takes no query result of over 8 MiB in print.
