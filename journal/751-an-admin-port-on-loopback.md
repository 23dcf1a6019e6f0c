# 751: Change settings at a port on loopback, and at no open address by default

**Problem.** The chart turned `--enable-settings` on for every pod that may send samples. One request without a password cut retention to 2 h, and left 2 of 240 samples (PB6).
The image's `fanout up --listen 0.0.0.0:9090` opened the same door, and that of topologies (K54). A model that compared the defaults with the docs found both.

| Option | Why not |
| --- | --- |
| Only turn the flag off | `fanout settings` then needs two rollouts, and `fanout up --retention` with one query node cannot work |
| Trust clients whose address is on loopback | Proxies, sidecars and port forwarders connect from loopback |
| Allow the changes that destroy nothing | Nearly all can lose samples: a shorter late window or a lower limit refuses them for good |
| Turn it on whenever there is a web config | That may have TLS and no passwords |
| **A second listener on loopback** | Chosen. To reach it one must run a program beside the node |

**Choice.** `--admin-listen` serves the same API, behind the same passwords, and takes changes of the settings. The chart opens it, and opens the Service only if there are `--admins`, with which no node starts without passwords.
`fanout up` keeps the two flags from a query node that other machines can reach, unless it is given them. Backfill stays on there, since a stored sample always wins a conflict.

**Cost.** A release of the chart that relied on the old default needs `query.enableSettings=true`, or `kubectl exec`.
