# leads8/cancelled-batch: a batch whose future was cancelled or timed out never returned its chains

- **Found by:** A model-run reading of the code; a test against the client's fake cluster then showed it.
- **How it showed:** After `cancel` or `orTimeout` on the future of `sendBatch`, the next batch opened a new source, whose mark counts against a quota. No message was lost or repeated.
- **Cause:** The caller got the stage whose action returns the chains, and a stage that is already complete skips its action.
- **Fix:** The caller gets a copy of that stage.
- **Cost:** None.
- **Test:** `ProducerTest.batchWhoseFutureIsCancelledLeavesItsSourceForReuse`.
