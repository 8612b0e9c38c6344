# backup9/02: a restore omits valid tokens

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** A tenant was removed before cluster version 3, and a namesake after it. After the first one's restore, its 5 tokens were refused.
- **Cause:** A regression of [admin6/03](admin6-03.md). The list of a removed tenant's valid tokens did not say which tenant of that name it was of.
- **Fix:** The list has the tenant's id, and applies only to a backup that has the same id.
- **Test:** `CommandsTest.removalOfANamesakeRevokesNoTokenOfAnEarlierTenant`.
