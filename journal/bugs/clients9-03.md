# clients9/03: a sink missed a loss if Kafka lost every cursor since its first start

- **Found by:** An independent, model-run test of the clients and connectors.
- **How it showed:** The only broker lost the ends of both topics, and kept only the record of the sink's first start. The sink went on without an error, and the topic had 21 of 61 outputs.
- **Cause:** That record had no cursor, so the sink read from the subscription's current one, which cannot expire.
- **Fix:** A sink without a cursor stores the subscription's before it writes an output.
- **Cost:** One more transaction at the first start. A name is tied to its stream and shard from then on, not from its first output.
- **State:** Partly fixed. If Kafka loses that transaction and the outputs too, both topics are empty and the subscription is committed. A new name that follows another sink, as after a change of the shards, finds exactly that and must go on. So no sink can tell them apart unless Pawl stores the names of sinks. If some outputs remain, only a read of the whole topic at every first start would find them.
- **Limits:** A Pawl partition that does not answer within 5 s gets its position with the first cursor after its answer.
- **Tests:** `SinkRecoveryTest.lossOfEveryCursorSinceTheFirstStartIsReported`, and `SinkRecoveryTest.lossOfTheFirstTransactionIsReported`, which is expected to fail.

Fixed in 0.3.0: see [kafka-bindings-in-pawl](../kafka-bindings-in-pawl.md).
