# backup9/06: the released command revives a token revoked before cluster version 3

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** The case of [admin6/03](admin6-03.md), with the `backup restore` of b222fc28 against the upgraded cluster.
- **Cause:** The command tells the cluster that the backup is its own, from before cluster version 3. The released command does not.
- **Tried and failed:** The cluster can recognize the released command, which does not set `BeginRestore.sendsRenewals`. Taking its every backup for one of the removed tenant made the test below pass, but silently
  omitted the valid token of a later tenant of that name, which is [backup9/02](backup9-02.md) again. The change was dropped.
- **State:** Open. An exact fix must store the saved tenants' ids with the unfinished restore, and identify the backup's cluster, since another cluster's tenant can have the same name and id. The hash keys in the streams' origins could do that for most tenants; that was not tried.
- **Test:** `CommandsTest.restoreByTheReleasedCommandOmitsATokenRevokedBeforeClusterVersion3`, expected to fail.
