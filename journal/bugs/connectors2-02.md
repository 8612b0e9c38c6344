# connectors2/02: a webhook's 200 counted as a failure

- **Found by:** An independent, model-run test of the connectors.
- **How it showed:** With a header of over 8 KiB, or 64 headers, the receiver got the first output for ever.
- **Cause:** The HTTP client threw before the status was visible.
- **Fix:** The status is recorded when its line is parsed, and stands if the headers are refused.
- **Cost:** Such a connection is not reused.
- **Test:** `WebhookSenderTest.statusStandsIfTheHeadersExceedTheLimits`, which replaces a test of the old behavior.
