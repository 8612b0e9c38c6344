# core/03: a resend after an accepted loss repeats forwarded messages

- **Found by:** An independent, model-run test of the core.
- **How it showed:** After a partition lost its newest inputs and they were sent again, their destinations applied the forwarded messages twice. Those that a destination lost stayed missing.
- **Cause:** A forwarded message is identified by its position in the outbox, not by its input.
- **Attempt:** A prototype gave each forwarded message a hash of its input's source and sequence, and its destination dropped a hash that it had applied. It kept those in memory, and ran in the simulated cluster. It passed the test below, and a resend from two sources in the original order. It failed two others, and was not kept:
  - An instance forwards an alert on its second input, and sources A and B send one each. When they resent in the other order, the alert had another cause, and applied twice. Its destination cannot tell that from a second, true alert.
  - With no loss at all, a source was deleted and sent its sequence again. The input applied, but its forwarded message was dropped.
- **No complete fix is possible.** A timer's send has no input, and a client with no named source resends under a new identity. A message that its destination lost exists nowhere, since the outbox dropped it at the acknowledgement.
- **Mitigation:** `pawl cluster status --pipelines` names each pair of streams with a surviving mark of forwarded messages, and `proceed-without --accept-data-loss` prints that command. The override cannot list them itself, since the partitions may not serve yet.
- **Test:** `ForwardingAfterLossTest.resentMessageIsForwardedOnce`, an expected failure, shows the duplicate. `ClusterCommandsTest.statusNamesThePipelinesAfterAnAcceptedLoss` covers the list.

Release 0.3.0 does not repair such a pipeline, but finds and holds it; see [held pipelines](../held-pipelines.md).
