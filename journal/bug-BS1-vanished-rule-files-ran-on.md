# BS1: while one rule file waited for memory, deleted files ran on and renamed ones ran twice

**Showed.** In a test. A small file that was renamed meanwhile ran under both names, and under one more with each renaming, beyond the bound on all rules.

**Cause.** [BP1](bug-BP1-reads-kept-a-rule-file-out.md) kept every file that had vanished while any file waited.

**Fix.** It is kept only while a file of the same content waits.

**Cost.** A large file that is renamed and edited at once is not evaluated for the seconds that reads take to give way.

**Test.** `rules.TestOnlyTheRenamedFileOutlivesItsName`.
