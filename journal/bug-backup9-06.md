# backup9/06: the released command revives a token revoked before cluster version 3

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** The case of [admin6/03](bug-admin6-03.md), with the `backup restore` of b222fc28 against the upgraded cluster.
- **Cause:** The command tells the cluster that the backup is its own, from before cluster version 3. The released command does not.
- **State:** Open, not tried. Its requests name the saved tenants' ids, but another cluster's tenant can have the same name and id, and would lose its tokens. The hash keys in the streams' origins could identify the cluster for most tenants.
- **Test:** `CommandsTest.restoreByTheReleasedCommandOmitsATokenRevokedBeforeClusterVersion3`, expected to fail.
