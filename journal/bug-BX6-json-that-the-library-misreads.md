# BX6: the stack for JSON that the library misreads is reserved

**Showed.** 31 KB of OTLP in JSON took a query node to 419 MiB, more than it reserved. The largest such body recursed 2.6 million times, which Go's limit on a stack only just allowed.

**Cause.** After an error the library loses its place, and takes lists that lie side by side for each inside the last. S14's bound on depth saw only the true depth.

**Fix.** Each name of a list or a map is charged a level of stack, and a message may have 524,288.

**Test.** `TestJSONThatTheLibraryMisreadsHasItsStackReserved`.

**Cost.** 1 KiB more is reserved for each attribute that is a list or a map.
