# YL14: A build refused the folders and nodes of version 4

**Found by** a model that followed leads. The change had not been released.

**Cause.** It had changed version 4's entries and state, and raised the pre-release number, after people may have run `8d057ec8`.

**Fix.** Version 4 is frozen as that commit has it, and the changes come under version 5. This build speaks 3, 4 and 5, and a cluster at 3 rises straight to 5. Going through 4 would need two finishes for no gain, since every rule asks only whether a version has been reached.

**Tests:** the fixtures in `test/upgrade/testdata/0.4.0-pre`, which that commit's binary recorded, and each `...FromVersion4` test there.
