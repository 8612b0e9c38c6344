# Clients stayed on a node whose loops were blocked

Found by an independent, model-run test of the clients.

**Symptom.** While one node's volume was frozen, sends to its former partitions timed out, although those had new leaders.

**Cause.** The node's network thread still answered pings, and only an answer or a closed connection moved a client.

**Fix.** When a request has no answer for 1.5 s beyond its own wait, the client probes the group's other replicas. If one answers as the leader, the
group's requests move to it. A request that any node can answer moves to another node.

**Cost and limits.** Two small requests per overdue group every 0.5 s. A failover from such a node takes about 2 s, and up to 7 s for an idle
consumer.

**Test.** `RoutingTest.leavesAFormerLeaderThatAnswersOnlyPings`.
