# Find a target's labels from its up, or from what one write shows

## Problem, and how we knew

A ruling ([135](135-rule-on-whole-scrapes.md)) is on a target, and remote write does not say which labels are the target's. Two Kubernetes clusters often share `prometheus`,
the names of their replicas, `job` and `instance`. If they are taken for one target and the first replica of one dies, its namesake keeps the second out for good.
`TestClustersThatShareTheOperatorsLabelsAreBothStoredWhole` is that case. Dividing a target too finely costs little, since all targets prefer one sender. Dividing too coarsely loses data.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Flaw |
| --- | --- |
| `job` and `instance` | Loses a cluster, as above |
| Those and `cluster` | Any other label may be the one. An exporter's own `cluster` would split its target between two groups |
| All labels that `up` has | With `honor_labels`, kube-state-metrics becomes a target for each pod. Rules' series have no `up` |
| All labels, until one is seen to vary | A small target on many queues sends one series a request, and would stay a target for each series |
| **The labels in which a family's `up` series differ; without an `up`, the row above, helped by whole requests** | See below |

## Choice

Each `up` is a target. Where several share a job and an instance, the labels in which they differ assign the other series, and a claim that spans several is sent back to be split.

Without an `up`, a label tells targets apart until one request shows that it varies within the target, or that some of the sender's series lack it. An external label does neither.
Senders that have shared no series get a target each, and these are merged once they do. That order loses nothing, but may store a part of a twin's first scrape, so a sweep follows it.

The cost is at a start. Series that arrive before their own `up`, in a family that already has another, are judged by that other target for that one scrape.

## What failed

- **A 400 for a conflict between twins that are not yet known as such.** Both evaluate a rule at the same timestamp, so a healthy pair's first requests were refused. For a minute after a family gains
  a target, a conflict counts as a duplicate.
- **Sweeping only at handovers.** A series that was kept under the neighbouring target showed for five minutes, in 1 of 660 stories. A target that starts beside another is now swept once.
