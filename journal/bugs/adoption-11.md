# The metrics omitted the tenant that was being refused

- **Found by** an independent, model-run test of a tenant's workflow. After 20 tenants had had refusals, the only one with new ones had no series.
- **Cause.** Tenants were ranked by their totals since the node's start.
- **Fix.** `TenantRanking` ranks by the increase since a scrape of 5 to 10 minutes ago. The previous scrape would not do: with two scrapers its window shrinks, and series come and go too often for `rate`.
- **Cost.** Two samples of each counter, for the tenants whose total is not 0, on nodes that are scraped.
- **Test.** `TenantRankingTest`.
