# An obsolete cluster was not fenced after a rotation

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Superseded nodes kept serving.
- **Cause.** They could verify neither the handshake nor the epoch, and the current nodes refused their certificates.
- **Fix.** Each node keeps the last epoch that it signed with each secret, passes those to its peers in its greeting, and presents them after a failed handshake.
- **Tried and failed: a replaced authority.** Sending the notice without checking the certificate reached such a node, but broke the promise that every TLS connection verifies its host, so it was removed. Keeping the old authority for notices would trust one that the operator has withdrawn.
- **Cost and limits.** A greeting holds about the newest 15, and is sent only when a connection opens. The fix for added nodes was tested on real sockets, but not on separate processes.
- **Test.** `PeerLinkTest.nodeWithReplacedSecretReceivesEpoch` and `nodeAddedAfterRotationPresentsEpoch`. `nodeOfAReplacedAuthorityReceivesEpoch` is an expected failure.
