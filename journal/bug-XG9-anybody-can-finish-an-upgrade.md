# XG9: Anybody can finish an upgrade

**Found by:** a model that tested settings, tenants and guards, on 8d057ec8.

**How it showed:** With the defaults of the systemd unit or the chart, one empty POST converted every folder, and 0.3.0 then refused them.

**Cause:** The route needed an admin, and on a node without passwords everybody is one. Every other change of the cluster has a flag too.

**Fix:** It needs `--enable-settings`, the admin port, or a node that checks a password, a token or a client's certificate. The last keeps the manual's step working for those who have passwords.

**Cost:** Without passwords, the finish goes to the admin port, or needs the flag.

**Test:** The end of `TestRacingOperatorsBothGetTheirWay` in `test/e2e`.
