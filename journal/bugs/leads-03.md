# leads/03: one tenant's versions keep the catalog in elections

- **Found by:** An independent, model-run test of leads from reading the code.
- **How it showed:** With 850 modules of nine versions, the catalog had 27 elections in a minute.
- **Cause:** Every second, the collector summed all of a tenant's versions once for each of its modules.
- **Fix:** `CollectionSchedule` sums each tenant at most once per check. Tenants and their modules take turns, and a tenant has at most two of the four collections.
- **Cost and limits:** One tenant's modules are collected at half the rate.
- **Test:** `CommandsTest.collectorSumsEachTenantsModulesOnceAndLetsTenantsTakeTurns`.
