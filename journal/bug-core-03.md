# core/03: a resend after an accepted loss repeats forwarded messages

- **Found by:** An independent, model-run test of the core.
- **How it showed:** After a partition lost its newest inputs and they were sent again, their destinations applied the forwarded messages twice. Those that a destination lost stayed missing.
- **Cause:** A forwarded message is identified by its position in the outbox, not by its input.
- **State:** Open. No fix has been tried.
- **Test:** `ForwardingAfterLossTest.resentMessageIsForwardedOnce`, an expected failure, shows the duplicate.
