# catalog-loss-unreported: the catalog waits, and the status names no command

- **Found by:** `pawl verify simulate --data-loss --seed 3080107` at commit db2b53aa. It was not shown on real processes.
- **How it showed:** The catalog moved from nodes 1, 2, 3 to 1, 2, 4, and demoted node 1. Nodes 2 and 4 then lost their disks. Node 1 still had the old membership, and node 3, a learner, had the newest log. After 60 s there was no leader, and the status reported no loss.
- **Cause:** Not traced. No replica reports an awaited or a blocking node, and node 4 has not opened the catalog's group.
- **State:** Open; no fix was tried. Whether `proceed-without 2 4 --accept-data-loss` continues the catalog is not known.
- **Test:** `SimulationTest.lossOfBothCatalogVotersAfterAMoveIsReported`, expected to fail. The seed takes another course on 467ed3cd, so a fix needs a test that builds this state directly.
