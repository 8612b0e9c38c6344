# core/03: a resend after an accepted loss repeats forwarded messages

- **Found by:** An independent, model-run test of the core.
- **How it showed:** After a partition lost its newest inputs and they were sent again, their destinations applied the forwarded messages twice. Those that a destination lost stayed missing.
- **Cause:** A forwarded message is identified by its position in the outbox, not by its input.
- **State:** Open. An identity derived from the input was examined, and not built, because it cannot be exact. Suppose that an instance forwards an alert on its second input, and that sources A and B send one each. If they resend in the other order, the alert has another input as its cause, so it applies twice; its destination cannot tell that from a second, true alert. A timer's send has no input at all. A message that its destination lost exists nowhere, since the outbox dropped it at the acknowledgement. No command names the affected pipelines yet, although the destinations' marks would allow that.
- **Test:** `ForwardingAfterLossTest.resentMessageIsForwardedOnce`, an expected failure, shows the duplicate.
