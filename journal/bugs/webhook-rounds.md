# webhook-rounds: a slow webhook got only the outputs of the fastest partitions

- **Found by:** An independent, model-run test of the fix of [connectors2/08](connectors2-08.md).
- **How it showed:** With 96 keys in 48 partitions and a receiver that takes 2.5 s, the outputs took 13 rounds of requests, some with one or two. Release 0.3.0 took 7.
- **Cause:** After 2 s the connector replaces its consumer. The new one's first poll returned as soon as one partition had answered, and only the start of that poll was delivered before the next replacement.
- **Fix:** Such a consumer waits up to 300 ms for every partition, and its outputs are interleaved by partition, in a random order. The same case takes 7 rounds again. Keeping the consumer and checking its pages in place was rejected on paper: slow webhooks would hold the memory for pages again (connectors2/09).
- **Cost:** One wait for the slowest partition every 2 s, which is the whole 300 ms while one is down. A consumer still holds only about 1 MiB, so backlogs beyond that are taken in the order in which their partitions answer.
- **Test:** `WebhookConnectorTest.slowWebhookServesEveryPartitionAtOnce`.
