# An obsolete cluster was not fenced after a rotation

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Superseded nodes kept serving.
- **Cause.** They could verify neither the handshake nor the epoch, and the current nodes refused their certificates.
- **Fix.** Each node keeps the last epoch that it signed with each secret, passes those to its peers in its greeting, and presents them after a failed handshake. That notice checks no certificate.
- **Cost and limits.** Whoever listens at a node's address can read a signed epoch, as every tenant's client can. A greeting holds about the newest 15, and is sent only when a connection opens. The fixes for added nodes and for the authority were tested on real sockets, but not on separate processes.
- **Test.** `PeerLinkTest.nodeWithReplacedSecretReceivesEpoch`, `nodeAddedAfterRotationPresentsEpoch` and `nodeOfAReplacedAuthorityReceivesEpoch`.
