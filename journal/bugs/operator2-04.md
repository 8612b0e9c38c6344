# An obsolete cluster was not fenced after a rotation

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Superseded nodes kept serving.
- **Cause.** They could verify neither the handshake nor the epoch, and the current nodes refused their certificates.
- **Fix.** Each node keeps the last epoch that it signed with each secret, passes those to its peers in its greeting, and presents them after a failed handshake.
- **Tried and failed: a replaced authority.** Sending the notice without checking the certificate reached such a node, but broke the promise that every TLS connection verifies its host, so it was removed. Keeping the old authority for notices would trust one that the operator has withdrawn.
- **Cost and limits.** A greeting holds about the newest 15, and is sent only when a connection opens. The fix for added nodes was tested on real sockets, but not on separate processes.
- **Test.** `PeerLinkTest.nodeWithReplacedSecretReceivesEpoch` and `nodeAddedAfterRotationPresentsEpoch`. `nodeOfAReplacedAuthorityReceivesEpoch` is an expected failure.

## Pinned certificates, in 0.3.0

Each node reports its certificate's SHA-256 in its heartbeat, and the catalog keeps the last eight per node, also after its removal. If the peer handshake fails before the greeting, the notice is sent on a connection
that accepts only those fingerprints. So the host is still verified, by a record that the node made while it was trusted, and the withdrawn authority can vouch for nobody. That connection carries one signed epoch, and nothing that it returns is read.

The design named only the epochs of replaced secrets. An authority can be replaced without the secret, so the notices also take turns with the current one; the test has both cases, and one with another fingerprint.
A node that last ran below cluster version 4 has no pin.

On four real processes with TLS, node 1 was removed, the others got certificates of a new authority, and node 1 returned with its earlier disk and certificate. It could reach no peer, and still refused clients as obsolete.
