# operator3/03: an expired certificate and one failure halt the cluster

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** The certificate of node 3 expired, and node 2 was killed 12 s later. No group had a leader.
- **Cause:** Since [the fix of clients2/09](bug-clients2-09.md), an expiry calls `prepareStop`, which also demotes the node.
- **State:** Open; no fix was tried. It is a regression: build b222fc28 keeps serving over open connections. Replace each certificate before it expires.
- **Test:** `AvailabilityTest.nodeWithAnExpiredCertificateStillVotes`, expected to fail. Its cluster has no TLS, so it calls `prepareStop` itself; a fix that changes that call in `NodeServer` must change it in the test too.
