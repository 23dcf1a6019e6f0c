# BX4: a short expression can be slow in Prometheus's matcher

**Showed.** A matcher of 64 bytes held a store's core for over 20 s on one value of 60 KB, whatever its timeout.

**Cause.** B14's bound was the expression's size times the value's length. Prometheus's own matcher looks through the value for a newline at each place where one of 256 listed values fits. And what follows a list is tried after each of its values.

**Fix.** `Within` counts both, so such a match takes the path that can be stopped.

**Test.** `TestOnlyAQuickMatchIsLeftToPrometheus`.

**Cost.** Long values are matched by Go's slower matcher sooner.
