# Upgrades

## In force

- [130](../130-one-cluster-version-in-every-entry.md) One cluster version, in every entry
- [131](../131-an-answer-is-the-query-nodes-own.md) During an upgrade, an answer is the query node's own
- [132](../132-report-replicas-that-disagree.md) Report replicas that disagree, and do not stop them
