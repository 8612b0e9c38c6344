# clients12/01: an envelope with an empty key was accepted

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** Vehicles without an id shared one instance, although the manual says that an empty key is refused.
- **Cause:** Only rows with a key field were checked.
- **Fix:** `pawl send` and the HTTP API refuse it. Reads, imports and the other senders still take an empty key, which instances may have.
- **Cost:** A program that sends one gets an error.
- **Test:** `JsonRowReaderTest`. `InputOptionsTest` had an empty key among its accepted envelopes, against the manual.
