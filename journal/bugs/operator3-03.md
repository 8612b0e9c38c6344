# An expired certificate and one failure halted the cluster

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** The certificate of node 3 expired, and node 2 was killed 12 s later. No group had a leader.
- **Cause.** Since `bug-clients2-09.md`, an expiry began a planned stop, which also demotes the node.
- **Fix.** The node declines leadership in the way that one with a full disk does, and still votes. That ends if its clock is corrected.
- **Cost and limits.** Peers cannot open new connections to it, so it votes only while the old ones last.
- **Test.** `AvailabilityTest.nodeWithAnExpiredCertificateStillVotes` and `CertificateExpiryTest`.
