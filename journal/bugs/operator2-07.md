# operator2/07: an erased key returns at a rate quota

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After `key erase` in each stream, the key had its state and outputs again.
- **Cause:** Forwarded messages waited in the destination's queue, past the outbox's filter, and the erasure overtook them.
- **Fix:** An erasure waits for the stream's earlier messages. The client erases in the key's own partition twice if that also sends to it, so that the filter has committed before the last round.
- **Test:** `ErasureTest.forwardedMessagesThatWaitForTheirTurnDoNotBringTheKeyBack`.
