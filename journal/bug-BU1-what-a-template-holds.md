# BU1: a template could still take a query node's memory

**Showed.** After [BV5](bug-BV5-a-template-is-stopped-before-it-prints.md): a layout piped through a time's `.Format` again and again, which doubles it; `.AppendFormat` in a loop; many variables, arguments or nested calls of just under 1 MiB each;
deep nesting in a template that calls itself, for its stack; and a regular expression with many repeats or groups.

**Cause.** The meter saw only the end of a pipeline, only strings, and each value by itself. Expressions had no bound.

**Fix.** It sees the value of each command, and a template that passes values to a method is metered. The largest value of each command, times the depth of calls, is reserved once they are over 1 MiB together.
Expressions have a query's bounds, and their memory and the stack count in the same way.

**Test.** `rules.TestWhatATemplateHoldsAtOnceIsBounded`.

**Cost.** A template that holds over 1 MiB is cut short when the pool is full. The error of one that calls a method has other column numbers than Prometheus's.
