# operator12/06: a late learner blocked a moved cluster

**Found by** an independent, model-run test of the operator's tools. An earlier round had seen it once, without a cause.

**How it showed.** Four nodes moved, and the catalog's learner started after the `set-address` commands. No group had a leader 60 s later, and repeating the command for that node did not help.

**Cause.** After a restart of all, the voters await every node with a replica (`MembershipCheck`). The learner answers nothing until an invitation brings its new address. Without a leader, `ClusterBootstrap` invited only voters, and the controller, which invites the others, needs a leader.

**Fix.** A voter also invites the nodes whose answer it awaits. The invitation's existing checks apply, so a node takes it only if it replaces every address and lists the node's own.

**Cost.** One invitation per silent node and voter every 500 ms, while the membership is unconfirmed.

**Test.** `CopiedClusterTest.nodeThatStartsAfterTheProposalsJoinsTheMovedCluster`, with each node as the late one.
