# A removed node that still ran led the original's clients to a copy

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** After `node set-address` for a copy, the original's clients had messages acknowledged that only the copy held.
- **Cause.** The copy's directory still had the removed node's file, so that node got the proposals. Its identity has no address for itself, so no check stopped it from adopting them and serving them as routing.
- **Fix.** A node that knows of its removal refuses proposals with `NOT_FOUND`, and takes no addresses from an invitation.
- **Cost and limits.** A removed node that still runs does not lead clients to a cluster that has moved.
- **Test.** `CopiedClusterTest.removedNodeAcceptsNoProposedAddress`.
