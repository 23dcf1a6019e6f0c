# RX6: tests on a fake clock take turns

**Showed.** The rules' stories did not always run the same way.

**Cause.** `bubble.Test` sets the process to one thread and puts that back, and the stories are parallel tests. The first to end put the threads back under the others, where the race detector can crash.
And a group's id, which decides its owner and its times, is a hash of its file's path, which was a random temporary one.

**Fix.** Bubbles take turns, and in tests the id depends on the test's name and so on its seed. Goroutines that wake at the same fake instant still run in any order, so a seed does not fix every interleaving.

**Test.** `bubble.TestTestsThatRunAtOnceEachHaveOneThread`.
