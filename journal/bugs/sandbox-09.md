# sandbox/09: waiting forwarded messages saturate the loops

- **Found by:** An independent, model-run test of the sandbox and its limits.
- **How it showed:** Another tenant's batches took 17 s or failed, with 3,300 elections in a minute.
- **Cause:** Every waiting queue was visited each 25 ms, and retried each 320 ms.
- **Fix:** A link skips its poll until a backoff ends, and the longest backoff grows with the tenant's queues, so that they retry about 1,000 times a second in all. That alone still left the loops saturated, in collections; the bound of [engine/11](engine-11.md) ends it.
- **Cost and limits:** With thousands of waiting queues, a pipeline resumes up to 10 s after its destination does.
- **Test:** `ForwardingTest.manyRefusedQueuesShareOneRateOfRetries`.
