# Two restarts beside an expired certificate halt the cluster

- **Found by** an independent, model-run test of accepted losses and restarts.
- **Symptom.** The certificate of node 3 expired. Node 2 restarted and never became ready. After node 1 restarted too, no group had a leader, and the status advised accepting a loss although every disk was intact.
- **Cause.** The expired node stays a voter (`bug-operator3-03.md`), and a restarted node cannot connect to it for its term poll.
- **Open.** No fix was tried. Demoting the node at its expiry is worse, since any one failure then halts the cluster.
