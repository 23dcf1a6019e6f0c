# 630: Two reproductions that broke, and whose bugs are still gone

The scripts of H17 and I4 ended with an error on the builds of 0.3.0, so they showed nothing. In both, the script was at fault.

| Bug | Why the script broke | Changed to | Result |
| --- | --- | --- | --- |
| H17, two wrong clocks rank a fork | It kills two stores, starts one again, and expects to need `fanout recover`. The shard now has a leader by then, so the command is rightly refused | That store comes back on an empty folder | Both recoveries run, and 0 of 100 samples are lost |
| I4, a takeover keeps ended series | It delivers 13 minutes at once, and takes the first row of a `sum` straight away. The new pod's samples wait for the sweep, so one sum had no row | It takes an empty sum for 0, and polls as before | All four sums are 1 within 2 s. None was ever 2 |

Both bugs were mended before 0.1.0, where the changed scripts pass too. They were not run on a build that has the bugs.
