# An obsolete cluster was not fenced after a rotation

- **Found by** an independent, model-run test of the operator's tools.
- **Cause.** Its nodes could verify neither the handshake nor the epoch.
- **Fix.** Partial: each node keeps the last epoch that it signed with each secret, and presents it after a refused handshake.
- **Cost and limits.** Still open if the catalog's leader joined or lost its disk after the rotation, or the authority was replaced too. Keeping the signatures in the catalog is untried.
- **Test.** `PeerLinkTest.nodeWithReplacedSecretReceivesEpoch`; `nodeAddedAfterRotationPresentsEpoch` is an expected failure.
