# 755: Give OTLP metrics Mimir's names at Mimir's path, in new clusters

**Problem.** A sender that moved from Mimir and kept `/otlp/v1/metrics` got Prometheus's suffixes, so its series no longer continued the imported history. Changing the default for everybody would do the same harm to each cluster of 0.3.0.

| Option | Why not |
| --- | --- |
| Go by the cluster version | Names would change at `fanout upgrade --finish` |
| Have the upgrade record "keep the old names" | Every path from an old folder or backup must set it, and one that forgets renames series |
| A file in each query node's folder | A new or replaced node would disagree with the others |
| **Record in the first settings the version of the founding** | Chosen. Its zero value means the old names, in every old folder and backup |

**Choice.** `Settings.FoundedAt`. A query node that has yet to hear the settings holds such a request for up to 8 s, and then gives 503. `--otlp.translation-strategy` holds at all paths, as before.

**Cost.** In a new cluster two paths give two names to one metric, as the two servers do.
