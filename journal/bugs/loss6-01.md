# Two restarts beside an expired certificate halted the cluster

- **Found by** an independent, model-run test of accepted losses and restarts.
- **Symptom.** The certificate of node 3 expired. Node 2 restarted and never became ready. After node 1 restarted too, no group had a leader, and the status advised accepting a loss although every disk was intact.
- **Cause.** The expired node stays a voter (`bug-operator3-03.md`), and a restarted node cannot connect to it for its term poll.
- **Fix.** If a follower has caught up and is still recovering after 2 s, its leader polls the other voters for it (`ProxyPoll`). No message has changed, so older followers recover too.
  That alone failed on real processes: node 1 handed over to node 3, which demoted node 2. So a stopping leader now passes over a node that refuses requests while another replica runs.
  That held only for idle clusters until the fixes of `bug-loss9-01.md` and `bug-loss9-03.md`.
- **Cost and limits.** Those restarts take 2 s longer, and the second stop takes 13 s. The partitions pause while the second node is down, as beside any dead node.
  If that node crashes instead, it may need the expired one, and waits for the new certificate. `proceed-without` ends that wait only once the expired node is stopped (`bug-loss9-02.md`).
- **Test.** `AvailabilityTest.twoNodesRestartInTurnBesideAnExpiredCertificate`, `RecoveryTest.leaderPollsAVoterThatARestartedReplicaCannotReach` and `leaderDoesNotPollForAReplicaWhileAnotherVoterIsUnreachable`.
