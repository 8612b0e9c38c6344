# assumptions/03: a restart of a Kafka 3 broker ended the source

- **Found by:** An independent, model-run test of assumptions about Kafka.
- **How it showed:** "topic does not exist", just after a restart of a broker with ZooKeeper.
- **Cause:** Such a broker answers from an empty cache at first, and one answer counted as a deletion.
- **Fix:** Every lookup of a topic that the process has seen is repeated for 15 s (`KnownTopics`).
- **Cost:** A deletion is reported 15 s later.
- **Test:** `KafkaClusterTest`.
