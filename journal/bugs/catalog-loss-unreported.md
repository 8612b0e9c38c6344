# catalog-loss-unreported: the catalog waits, and the status names no command

- **Found by:** `pawl verify simulate --data-loss --seed 3080107` at commit db2b53aa.
- **How it showed:** The catalog moved from nodes 1, 2, 3 to 1, 2, 4, and demoted node 1. Nodes 2 and 4 then lost their disks. Node 1 still had the old membership, and node 3, a learner, had the newest log. After 60 s there was no leader, and the status reported no loss.
- **Cause:** The move settled while node 1 was down. After its restart it learned the settled voters from node 3, so its own membership was superseded, and it reported no wait. A learner polls nobody, and empty
  replicas know no voters. `LossSummary` covers such groups by their assignments, but node 3 forwards a status request to a voter, and node 1 answered from its catalog, which precedes the move.
- **Fix:** If the catalog has no leader and no wait is reported for it, the status also judges the newest settled voters that the answering node has heard of. Elections and overrides are unchanged:
  `proceed-without 2 4 --accept-data-loss` already continued the catalog.
- **Limit:** Those voters are ignored if the answering node's catalog does not list them all, since it has not polled the others.
- **Test:** `DataLossTest.lossOfBothCatalogVotersAfterAMoveIsReported` builds the state directly, and replaces the test of the seed. The seed passes too.
