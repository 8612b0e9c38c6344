# A node with an expired certificate kept its leaderships

- **Found by** an independent, model-run test of the clients.
- **Cause.** Peer connections outlive the certificate.
- **Fix.** At the expiry the node hands over its leaderships, and the status reports it.
- **Cost and limits.** See `bug-operator3-03.md`.
- **Test.** `CertificateExpiryTest`, with one node.
