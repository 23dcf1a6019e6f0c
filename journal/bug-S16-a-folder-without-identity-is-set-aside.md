# S16: a folder without its identity is set aside

**Showed.** A store that had lost only `identity.json` did not start.

**Cause.** Nothing then says whose log it is, so it was refused.

**Fix.** Its contents move to `set-aside`, which the log and `fanout status` name. The store starts empty, and is refilled.

**Test.** `TestAFolderWithoutItsIdentityIsSetAside`.

**Cost.** A refill, and the disk of the copy until an operator deletes it.
