# GX3: a short pause ended the stores' wait for a late query node

**Found** by a model that tested the fix of OU5.

**Showed.** The query node with the late file was paused for 3 s. The shards moved, and most requests through it then failed.

**Cause.** One missed answer counted as out of reach.

**Fix.** A node that has said that it is behind counts so until it says otherwise.

**Cost.** One that dies meanwhile holds growth up for the whole wait.

**Test.** `spread.TestStoresFollowAFileWithNewStoresAfterTheQueryNodes`.
