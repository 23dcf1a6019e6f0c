# OP5: An old command's backup of a split cluster cannot be restored

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** The `fanout backup` of 0.1.0 reported a complete backup of a cluster that had split. 0 of 3,000 samples could be restored.

**Cause:** That command leaves the splits out of its catalogue, and the query node served any client.

**Fix:** `restore` takes missing splits from the births in the snapshots, so such backups now restore. The command states its version in a header, and a cluster refuses one that is older. One that states none is refused if the cluster has splits and is past version 2.

**What failed, or was rejected:** Refusing every command without a version would stop the backups of 0.2.0 during a rolling upgrade. Its requests are the same as those of 0.1.0.

**Cost:** After the upgrade, a split cluster also refuses the command of 0.2.0. Before it is finished, a backup by 0.1.0 that overlaps the first news of a split can still lack the child; `restore` then says so.

**Test:** `TestACatalogueThatLacksItsSplitsRestores` in `test/e2e`, and `TestAnOldBackupCommandIsRefusedWhereItWouldDoHarm` in `internal/api`.
