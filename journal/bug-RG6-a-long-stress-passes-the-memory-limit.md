# RG6: a long stress takes query nodes past their memory limit (open)

- **Found by** a model that stressed one cluster for 22 minutes.
- **Showed.** Nodes of 256 MiB reached 279 and 283, in one run.
- **Cause,** by reading. Not traced. Heap profiles had up to 117 MB of annotations, or 84 MB of compiled regular expressions.
- **Why it is open.** A script that was written for it does not show it, so there is no test.
