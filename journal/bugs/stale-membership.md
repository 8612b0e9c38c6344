# stale-membership: a power loss could leave a replica with an earlier membership

- **Found by:** `pawl verify simulate`, as a cluster that never settled. The code is that of release 0.2.0.
- **How it showed:** A follower with the leader's whole log believed that two nodes were the voters and the third was demoted, long after that one's promotion. As a candidate it would have counted the wrong majority.
- **Cause:** The hard state lists the membership entries that follow the store's cut. Appending a new one dropped those that the cut in memory covered, although that flush was not durable yet. A power loss undid the flush, and the next leader overwrote the new entry, so the replica fell back to the older cut's membership.
- **Fix:** The last committed membership entry always stays listed.
- **Test:** `MembershipChangeTest.overwrittenMembershipGivesWayToTheLastCommittedOneAfterAPowerLoss`, which fails without the fix.
