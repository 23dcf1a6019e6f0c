# GT4: the mark of a killed restore stayed for good

**Showed.** By reading GU2, and in a test. A restore was killed, and a store was started on its folder. If that folder later lost its `identity.json` and its log, a restore deleted the store's samples.

**Cause.** Only a restore removed `restore.unfinished`, and it did not sync that.

**Fix.** A store that starts removes the mark too, and both sync the folder.

**Test.** `store.TestAStoreThatStartsEndsARestoreThatWasKilled`.
