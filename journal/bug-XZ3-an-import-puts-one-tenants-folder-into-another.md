# XZ3: an import puts one tenant's folder into another

**Found by** a model that tested leads.

**How it showed.** `import --tenant team-b` took team-a's folder, and team-b could then read those series.

**Cause.** The source's tenant was compared only with those that had been imported into the same tenant before.

**Fix.** It is compared first with the tenant that the cluster says it is answering, for blocks and for servers. A difference is refused, unless `--rename-tenant` names the source's. A server's tenant, which the operator has typed too, may still be copied into one that has no series.

**Cost.** An import that renames a tenant, or joins several by `--label`, needs that flag.

**Test.** `TestAnImportGivesNoTenantAnothersSeriesUnasked`.
