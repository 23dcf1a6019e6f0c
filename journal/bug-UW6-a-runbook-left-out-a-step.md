# UW6: the runbook for three lost disks left out a step

- **Found by** a model that followed the runbooks word for word.
- **Showed.** The store that the shard had left was retired, so `fanout spread` refused the topology that gave it the shard again. Nothing was lost.
- **Cause.** The runbook did not say to take off `retired: true`.
- **Fix.** It says so. With that step, the finder's script brought back 200 of 200 series.
- **Test.** None in the project, since only the manual changed.
