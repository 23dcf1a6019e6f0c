# XC3: a restored twin deletes the running cluster's days

**Found by** a model that tested cold days.

**How it showed.** A copy of a cluster, restored under the same name with a short delete delay, deleted six objects that the running cluster had just uploaded.

**Cause.** The pruner took every unclaimed object in its folder for its own, but another history's claims are up to an hour behind, and none were written while they were empty.

**Fix.** A pruner writes its file at once, and lists in it the objects that its history has made. While another history of its name has a file, it deletes only those. See [1210](1210-prove-whose-the-bucket-and-its-objects-are.md).

**Cost.** After a restore or a recovery, what failed uploads leave behind stays until the former history's file is deleted. The file has each key twice.

**Test.** `TestBesideATwinThePrunerDeletesOnlyWhatItsHistoryHasMade`.
