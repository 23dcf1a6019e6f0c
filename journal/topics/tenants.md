# Tenants, limits and security

## In force

- [285](../285-a-tenant-is-a-hidden-label-and-a-scope.md) A tenant is a hidden label in storage, and a scope everywhere else
- [286](../286-let-query-nodes-hold-tenants-to-their-limits.md) Let query nodes hold tenants to their limits
- [441](../441-hold-a-surge-back-only-for-harm.md) Hold a surge back only when others are harmed
- [349](../349-have-a-flood-rest-between-its-reads.md) Have a tenant's flood rest between its reads
- [342](../342-remember-that-a-cluster-has-had-tenants.md) Remember that a cluster has run with tenants
- [161](../161-record-the-one-tenant.md) The cluster records its one tenant
- [192](../192-show-no-tenant-series-of-unknown-owner.md) Show no tenant the series of an unknown owner
- [046](../046-give-a-runaway-a-share-of-the-room.md) Limit active series, and give a job or a metric a share of the room that is left
- [163](../163-stored-series-follow-retention.md) The limit on stored series follows retention, as far as memory goes
- [049](../049-require-credentials-and-check-what-peers-send.md) Require credentials off loopback, and check what peers send
- [103](../103-refuse-every-origin-and-open-the-probes.md) Refuse every request with an Origin outside the routes that read, and answer probes without a password
- [904](../904-a-bill-with-unread-metrics.md) The bill counts reads on the query nodes

## Replaced, wholly or in the main

- [287](../287-hold-back-a-surge-by-the-other-tenants-latency.md) Hold back a tenant's surge of reads by the other tenants' latency

## Measurements, audits and attempts

- [350](../350-time-week-before-and-after-tenants.md) Time `week` before and after tenants

## What the bugs taught

- [What a stranger or a broken sender could do](../essay-hostile-input.md)
