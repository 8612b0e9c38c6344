# A node with an expired certificate kept its leaderships

- **Found by** an independent, model-run test of the clients.
- **Cause.** Peer connections outlive the certificate.
- **Fix.** At the expiry the node hands over as for a planned stop, and the status reports it.
- **Cost and limits.** It does not vote until a restart.
- **Test.** `CertificateExpiryTest`, with one node.
