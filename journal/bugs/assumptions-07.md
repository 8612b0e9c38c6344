# assumptions/07: an idle sink exited at its next output

- **Found by:** An independent, model-run test of assumptions about Kafka.
- **How it showed:** After `transactional.id.expiration.ms`, the next transaction was fatal to the producer.
- **Cause:** Kafka forgets an idle transactional id.
- **Fix:** An idle sink commits its progress every 10 minutes, or after a quarter of the brokers' expiration if it may read that. A new `initTransactions` would fence a successor.
- **Cost:** One small transaction in that time.
- **Test:** `IdleSinkTest`.
