# R21: rule files are compared by their contents

**Showed.** A changed file of the same size and time was not read.

**Cause.** Only those two were compared.

**Fix.** Each file is read and hashed each second. A failed read is so tried again.

**Test.** `rules.TestAFileOfTheSameSizeAndTimeIsReadAgain`.
