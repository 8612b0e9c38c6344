# engine3/01: timers deadlock a pipeline at the limit of queues

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Expiring timers filled the outbox queues of a loop, and the next stage could then forward nothing.
- **Cause:** The fix of storage/05 let timers use the whole limit, which the later stages need to drain.
- **Fix:** `QueueReserves`: a few streams of each tenant may add some queues for acknowledged work, however far the loop is past its limit.
- **Cost and limits:** Queues can exceed their budget by a sixteenth times the logarithm of the number of such streams, and again after each change of leader.
- **Test:** `ForwardingTest.forwardedMessagesDrainWhileTheQueuesArePastEveryLimit`.
