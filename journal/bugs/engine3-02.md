# engine3/02: a failover deadlocks a pipeline at the limit of queues

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** After a node was killed, or a restore to fewer nodes, a middle stage applied nothing.
- **Cause:** A new leader inherited more queues than the limit of storage/05, and draining them needs new ones.
- **Fix:** As for engine3/01.
- **Test:** `ForwardingTest.forwardedMessagesDrainWhileTheQueuesArePastEveryLimit`.
