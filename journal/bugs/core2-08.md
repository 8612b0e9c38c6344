# `damaged-N/` was deleted seconds after an accepted loss

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** The command had named only another node.
- **Cause.** Only a named node kept it.
- **Fix.** Every node keeps it once any loss has been accepted.
- **Cost and limits.** From then on it is always kept for `history-hours`.
- **Test.** `DataLossTest.quarantinedDataIsKeptIfOnlyAnotherNodesLossIsAccepted`.
