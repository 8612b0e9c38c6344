# sink-commit-race: a Kafka sink commits a transaction without its cursor

**Found by** CI on a loaded machine. A sink of `KafkaConnectorTest` stalled for 120 s, and exited because four records of its cursor topic had expired unsent.

**Cause**, from the source of kafka-clients 4.4.0. Its `Sender` reads whether any batch is incomplete, and only then takes the next transactional request. If the sink sends its cursor and calls `commitTransaction`
between those steps, the transaction ends without the cursor. That batch then belongs to no transaction, and blocks the next flush. With a sleep of 10 ms between the steps in a patched client, the same test fails at once,
though with another error, an invalid transaction state.

**Fix.** The sink flushes before it commits, and so does the tests' `InputFeeder`. That test then passes with the patched client too.

**Cost.** If the cursor topic is unavailable, the sink exits after `delivery.timeout.ms` instead of `max.block.ms`.

**Test.** `KafkaSinkTest.commitBeginsOnlyAfterItsRecordsAreAcknowledged`.
