# backup9/03: removing other tenants revives a revoked token

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** After 4,010 tenants without tokens were removed, a restore revived another tenant's revoked token.
- **Cause:** A regression of [admin6/03](admin6-03.md). Every removal added a row, and shared the limit of 4,000 with the rows that list revocations.
- **Fix:** Each kind of row has its own limit.
- **Cost and limits:** The catalog keeps rows for up to 8,000 removed tenants. A revocation is still forgotten after 4,000 later removals of tenants that had revocations, and one from before cluster version 3 after 4,000 of the other kind.
- **Test:** `CommandsTest.removedTenantsWithoutRevocationsDoNotEvictARevocation`.
