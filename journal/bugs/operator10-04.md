# A node at an unregistered address dialed the original

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Each node of a copy dialed the original until it was registered, and was accepted as a peer if the original's node with its id was down. No damage was seen.
- **Cause.** The disk check, new since build b222fc28, asked the witnesses of the stored identity at the addresses in `peers`.
- **Fix.** The check asks no witness until the node's address is registered. It is pending until then, so an old disk is detected as at any other start.
- **Cost and limits.** None known.
- **Test.** `CopiedClusterTest.movedNodeContactsNoPeerUntilItsAddressIsRegistered`. `oldDisksAreDetectedAfterTheClusterHasMoved` guards the detection.
